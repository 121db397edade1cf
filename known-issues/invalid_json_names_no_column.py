"""The error for computed text that is not JSON does not name the JSON column.

Control: the text is a stored value.
"""

from support.scenario import IS_CONTROL, directory, require_setup
from support.statements import run_sql
from support.tables import write_parquet

feed = write_parquet(directory / "feed.parquet", "SELECT 'on time' AS note")
value = "note" if IS_CONTROL else "note || '!'"
outcome = run_sql(
    f"CREATE TABLE t (payload JSON); INSERT INTO t SELECT {value} FROM feed",
    "--input",
    f"feed={feed}",
)
require_setup(outcome.exit_code == 7, f"the script has {outcome}")
assert "payload" in outcome.error, f"the error names no column: {outcome.error}"
