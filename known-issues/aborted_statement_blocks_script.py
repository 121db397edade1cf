"""A script can never finish once the job of one of its statements has been aborted.

Control: the failed job stays open.
"""

from support.commands import run_checked
from support.scenario import IS_CONTROL, directory, require_setup
from support.statements import WAREHOUSE, run_sql
from support.tables import write_parquet

SCRIPT = "CREATE TABLE t (id INTEGER); INSERT INTO t SELECT code::INTEGER FROM feed"

feed = write_parquet(directory / "feed.parquet", "SELECT 'x' AS code")
options = ("--job-id", "load", "--input", f"feed={feed}")
first_outcome = run_sql(SCRIPT, *options)
require_setup(first_outcome.exit_code == 7, f"the script has {first_outcome}")
if not IS_CONTROL:
    run_checked("job", "abort", "--table", WAREHOUSE / "t", "--job-id", "load-2")
write_parquet(feed, "SELECT '12' AS code")
outcome = run_sql(SCRIPT, *options, "--restart")
assert outcome.exit_code == 0, f"the script cannot finish: {outcome}"
