"""A correlated subquery can see one month in place of its outer row's 30 days.

DuckDB deduplicates the outer values, and these compare as equal. Control: 31 days.
"""

from support.commands import run_unless_refused
from support.scenario import IS_CONTROL, directory
from support.tables import query_table

day_count = 31 if IS_CONTROL else 30
table = directory / "table"
run_unless_refused(
    "run",
    "--table",
    table,
    "--sql",
    f"""
    SELECT id, (SELECT max(day(DATE '2027-01-01' + term + to_days(x::INT))) FROM range(1) r(x)) AS day
    FROM (VALUES (1, INTERVAL 1 MONTH), (2, INTERVAL {day_count} DAY)) t(id, term)""",
)
rows = query_table(table, "FROM t ORDER BY id")
assert rows == [(1, 1), (2, 1 if IS_CONTROL else 31)], f"the rows are {rows}"
