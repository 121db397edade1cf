"""SELECT * omits a column that only the files of excluded directories have.

Control: the filter selects the same row by a stored column.
"""

from support.commands import run_checked
from support.scenario import IS_CONTROL, directory
from support.tables import load_table, write_parquet

write_parquet(directory / "feed/day=1/0.parquet", "SELECT 1 AS id")
write_parquet(directory / "feed/day=2/0.parquet", "SELECT 2 AS id, 'late' AS note")
table = directory / "table"
run_checked(
    "run",
    "--table",
    table,
    "--input",
    f"feed={directory}/feed",
    "--sql",
    f"FROM feed WHERE {'id' if IS_CONTROL else 'day'} = 1",
)
columns = load_table(table).schema().column_names
assert "note" in columns, f"the column note is missing from {columns}"
