"""A filter on a CTE's DISTINCT ON key runs after the cast of the rows that it excludes.

Control: the filter is inside the CTE.
"""

from support.commands import run_checked, run_command
from support.scenario import IS_CONTROL, directory

table = directory / "attributes"
values = "FROM (VALUES (1, 'size', '12'), (2, 'colour', 'red')) v(id, kind, val)"
run_checked("run", "--table", table, "--sql", values)
inner_filter = "WHERE kind = 'size'" if IS_CONTROL else ""
sql = f"""WITH d AS (SELECT DISTINCT ON (kind) kind, val::INT AS n FROM t {inner_filter})
    SELECT n FROM d WHERE kind = 'size'"""
outcome = run_command("query", "--table", table, "--sql", sql)
assert outcome.exit_code == 0, outcome.error
