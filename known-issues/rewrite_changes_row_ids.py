"""In format version 3, compact gives unchanged rows new row ids.

The rewritten files have no _row_id column. Control: nothing is compacted.
"""

from support.commands import build_append, run_checked
from support.scenario import IS_CONTROL, directory
from support.tables import connection, list_data_files

table = directory / "invoices"
for night in (1, 2):
    run_checked(*build_append(table, night), "--property", "format-version=3")
if not IS_CONTROL:
    run_checked("compact", "--table", table)
    columns = connection.execute(
        f"DESCRIBE FROM read_parquet({list_data_files(table)})"
    ).fetchall()
    assert "_row_id" in [column[0] for column in columns], (
        "the rows inherit new row ids"
    )
