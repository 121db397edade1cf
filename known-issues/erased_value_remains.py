"""After DELETE, expire and gc, the erased value is still in the stored statement.

Control: the DELETE selects the row by another column.
"""

from support.commands import run_checked
from support.scenario import IS_CONTROL, directory
from support.statements import WAREHOUSE, run_checked_sql
from support.tables import write_parquet

ADDRESS = "erased@example.com"

feed = write_parquet(
    directory / "feed.parquet",
    f"FROM (VALUES (1, '{ADDRESS}'), (2, 'kept@example.com')) t(id, address)",
)
table = WAREHOUSE / "t"
run_checked("run", "--table", table, "--input", f"feed={feed}", "--sql", "FROM feed")
condition = "id = 1" if IS_CONTROL else f"address = '{ADDRESS}'"
run_checked_sql(f"DELETE FROM t WHERE {condition}")
run_checked("expire", "--table", table, "--older-than", 0, "--retain-last", 1)
run_checked("gc", "--table", table)
paths = [
    path
    for path in WAREHOUSE.rglob("*")
    if path.is_file() and ADDRESS.encode() in path.read_bytes()
]
assert not paths, f"the erased value remains in {paths}"
