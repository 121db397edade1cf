"""A script of release 0.4.0 reports success after its IF NOT EXISTS table was replaced.

Control: the current release runs the script first, and its repetition is refused.
"""

from support.commands import run_checked
from support.releases import build_release
from support.scenario import require_setup
from support.statements import WAREHOUSE, run_checked_sql, run_sql

SCRIPT = "CREATE TABLE IF NOT EXISTS t AS SELECT 1 AS id; CREATE TABLE u AS FROM t"

launcher = build_release("0.4.0")
options = ("--job-id", "load")
run_checked(
    "sql", "--warehouse", WAREHOUSE, "--sql", SCRIPT, *options, launcher=launcher
)
run_checked_sql("DROP TABLE t; CREATE TABLE t (id INTEGER)")
outcome = run_sql(SCRIPT, *options)
assert outcome.exit_code != 0, f"the script succeeds without its table: {outcome}"
require_setup("JOB_UNDONE" in outcome.error, f"the script has {outcome}")
