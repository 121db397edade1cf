"""SELECT * has the column order of the selected directories, not that of the input.

An INSERT of the star alone is refused, but one of a UNION ALL is not.
Control: the filter selects the same row by a stored column.
"""

from support.scenario import IS_CONTROL, directory
from support.statements import WAREHOUSE, run_checked_sql
from support.tables import query_table, write_parquet

write_parquet(directory / "feed/day=1/0.parquet", "SELECT 1 AS id, 10 AS net")
write_parquet(directory / "feed/day=2/0.parquet", "SELECT 2 AS id, 3 AS tax, 20 AS net")
run_checked_sql(
    f"""CREATE TABLE t AS FROM feed LIMIT 0;
    INSERT INTO t FROM feed WHERE {"id" if IS_CONTROL else "day"} = 2
    UNION ALL FROM t""",
    "--input",
    f"feed={directory}/feed",
)
rows = query_table(WAREHOUSE / "t", "SELECT net, tax FROM t")
assert rows == [(20, 3)], f"net and tax were stored as {rows}"
