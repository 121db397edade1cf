"""CREATE TABLE AS stores the CSV code 8471.3 as '8471.30' after a cast to VARCHAR.

Control: the column is declared VARCHAR.
"""

from support.scenario import IS_CONTROL, directory
from support.statements import WAREHOUSE, run_checked_sql
from support.tables import query_table

(directory / "feed.csv").write_text("id,code\n1,8471.3\n2,8471.41\n")
options = ["--csv-option", "feed.type.code=VARCHAR"] if IS_CONTROL else []
run_checked_sql(
    "CREATE TABLE t AS SELECT id, code::VARCHAR AS code FROM feed",
    "--input",
    f"feed={directory}/feed.csv",
    *options,
)
rows = query_table(WAREHOUSE / "t", "SELECT code FROM t WHERE id = 1")
assert rows == [("8471.3",)], f"8471.3 was stored as {rows}"
