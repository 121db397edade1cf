"""A stored macro evaluates random() in the operand of CASE again for each WHEN.

Control: the query has the macro's expression.
"""

from support.scenario import IS_CONTROL
from support.statements import run_checked_sql, select_rows

VALUE = "CASE floor(random() * 2) WHEN 0 THEN 'a' WHEN 1 THEN 'b' END"

run_checked_sql(f"CREATE MACRO choose_variant() AS {VALUE}")
expression = VALUE if IS_CONTROL else "choose_variant()"
((null_count,),) = select_rows(
    f"SELECT count(*) - count({expression}) FROM range(1000)"
)
assert int(null_count) == 0, f"{null_count} rows matched no WHEN"
