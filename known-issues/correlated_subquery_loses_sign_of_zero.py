"""A correlated subquery takes 0.0 for an outer value of -0.0.

Control: the expression is not in a subquery.
"""

from support.commands import run_checked
from support.scenario import IS_CONTROL, directory
from support.tables import query_table

table = directory / "signs"
expression = "signbit(x)" if IS_CONTROL else "(SELECT signbit(x))"
run_checked(
    "run",
    "--table",
    table,
    "--sql",
    f"""SELECT {expression} AS is_negative
    FROM (SELECT ['0.0', '-0.0'][range + 1]::DOUBLE AS x FROM range(2))""",
)
rows = query_table(table, "SELECT DISTINCT is_negative FROM t")
assert len(rows) == 2, f"both zeros have one sign: {rows}"
