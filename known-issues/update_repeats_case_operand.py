"""UPDATE evaluates random() in the operand of CASE again for each WHEN.

Control: INSERT computes the same expression.
"""

from support.scenario import IS_CONTROL
from support.statements import run_checked_sql, select_rows

VALUE = "CASE floor(random() * 2) WHEN 0 THEN 'a' WHEN 1 THEN 'b' END"

run_checked_sql(
    "CREATE TABLE t AS SELECT 'x' AS variant FROM range(1000);"
    + (
        f"INSERT INTO t SELECT {VALUE} FROM t"
        if IS_CONTROL
        else f"UPDATE t SET variant = {VALUE}"
    )
)
((null_count,),) = select_rows("SELECT count(*) - count(variant) FROM t")
assert int(null_count) == 0, f"{null_count} rows matched no WHEN"
