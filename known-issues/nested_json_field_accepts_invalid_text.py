"""run appends text that is not JSON to a struct's field that was declared JSON.

Control: INSERT writes the same row, and fails.
"""

from support.commands import run_command
from support.scenario import IS_CONTROL, require_setup
from support.statements import WAREHOUSE, run_checked_sql, run_sql

QUERY = "SELECT {'payload': 'on time'} AS event"

run_checked_sql("CREATE TABLE t (event STRUCT(payload JSON))")
table = WAREHOUSE / "t"
outcome = (
    run_sql(f"INSERT INTO t {QUERY}")
    if IS_CONTROL
    else run_command(
        "run", "--table", table, "--mode", "append", "--job-id", "load", "--sql", QUERY
    )
)
assert outcome.exit_code != 0, "the JSON field stores invalid text"
require_setup("JSON" in outcome.error, f"the write has {outcome}")
