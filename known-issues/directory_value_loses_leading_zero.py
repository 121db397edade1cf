"""INSERT stores the directory month=01 as '1' in a VARCHAR column.

Control: the other directory also has two digits, so the inferred type is VARCHAR.
"""

from support.scenario import IS_CONTROL, directory
from support.statements import WAREHOUSE, run_checked_sql
from support.tables import query_table, write_parquet

for index, month in enumerate(["01", "02" if IS_CONTROL else "2"]):
    write_parquet(directory / f"feed/month={month}/0.parquet", f"SELECT {index} AS id")
run_checked_sql(
    "CREATE TABLE t (id INTEGER, month VARCHAR); INSERT INTO t SELECT id, month FROM feed",
    "--input",
    f"feed={directory}/feed",
)
rows = query_table(WAREHOUSE / "t", "SELECT month FROM t WHERE id = 0")
assert rows == [("01",)], f"month=01 was stored as {rows}"
