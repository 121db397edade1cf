"""INSERT rounds a stored value that it passes on inside an unnamed struct.

Control: the target has the value's scale.
"""

from support.scenario import IS_CONTROL
from support.statements import WAREHOUSE, run_checked_sql, run_sql
from support.tables import query_table

scale = 2 if IS_CONTROL else 1
run_checked_sql(
    "CREATE TABLE s AS SELECT 1 AS id, 10.25 AS amount;"
    f"CREATE TABLE t (line STRUCT(id INTEGER, amount DECIMAL(9, {scale})))"
)
outcome = run_sql("INSERT INTO t SELECT (id, amount) FROM s")
rows = query_table(WAREHOUSE / "t", "SELECT line.amount::VARCHAR FROM t")
assert rows == ([] if outcome.exit_code else [("10.25",)]), (
    f"10.25 was stored as {rows}"
)
