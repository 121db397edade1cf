"""A job that release 0.4.0 planned is resumed after its view was replaced.

Control: the current release plans the job, and its repetition is refused.
"""

from support.commands import run_checked, run_command
from support.releases import build_release
from support.scenario import require_setup
from support.statements import WAREHOUSE, run_checked_sql

launcher = build_release("0.4.0")
environment = {"STAGEWRITE_WAREHOUSE": str(WAREHOUSE)}
job = ("run", "--table", WAREHOUSE / "t", "--job-id", "report", "--sql", "FROM prices")
view = "CREATE VIEW prices AS SELECT 10 AS price"
run_checked("sql", "--sql", view, environment=environment, launcher=launcher)
run_checked(*job, "--no-commit", environment=environment, launcher=launcher)
run_checked_sql("CREATE OR REPLACE VIEW prices AS SELECT 200 AS price")
outcome = run_command(*job, environment=environment)
assert outcome.exit_code != 0, f"the job publishes the old view's rows: {outcome}"
require_setup(outcome.exit_code == 2, f"the job has {outcome}")
