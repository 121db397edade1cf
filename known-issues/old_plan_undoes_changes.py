"""A job that release 0.4.0 planned commits over the rollback of an ALTER COLUMN TYPE.

Control: the current release plans the job.
"""

from support.commands import run_checked, run_command
from support.releases import build_release
from support.scenario import require_setup
from support.statements import WAREHOUSE
from support.tables import load_table

SCRIPT = """CREATE TABLE t AS SELECT range AS id, 0.1::FLOAT AS rate FROM range(2);
    ALTER TABLE t ALTER COLUMN rate TYPE DOUBLE"""

launcher = build_release("0.4.0")
table = WAREHOUSE / "t"
job = ("--table", table, "--job-id", "rewrite")
run_checked("sql", "--warehouse", WAREHOUSE, "--sql", SCRIPT, launcher=launcher)
run_checked("delete", *job, "--where", "id = 0", "--no-commit", launcher=launcher)
run_checked("rollback", "--table", table, "--version", 1)
outcome = run_command("job", "commit", *job)
require_setup(outcome.exit_code in (0, 4), f"the commit has {outcome}")
column_type = str(load_table(table).schema().find_type("rate"))
assert column_type == "float", f"rate has the type {column_type}, expected float"
