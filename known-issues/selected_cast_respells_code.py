"""CREATE TABLE AS casts the CSV code 8471.3 to '8471.30' if it also keeps it as a number.

Control: the column is declared VARCHAR.
"""

from support.scenario import IS_CONTROL, directory
from support.statements import WAREHOUSE, run_checked_sql
from support.tables import query_table

(directory / "feed.csv").write_text("id,code\n1,8471.3\n2,8471.41\n")
options = ["--csv-option", "feed.type.code=VARCHAR"] if IS_CONTROL else []
run_checked_sql(
    "CREATE TABLE t AS SELECT *, code::VARCHAR AS label FROM feed",
    "--input",
    f"feed={directory}/feed.csv",
    *options,
)
rows = query_table(WAREHOUSE / "t", "SELECT label FROM t WHERE id = 1")
assert rows == [("8471.3",)], f"8471.3 was stored as {rows}"
