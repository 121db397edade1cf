"""A local LIMIT is refused above a union that is sorted by an expression and filtered by a subquery.

Control: the union is sorted by a column.
"""

from support.commands import run_checked, run_command
from support.scenario import IS_CONTROL, directory

table = directory / "names"
rows_sql = "SELECT range AS id, 'N' || range AS name FROM range(10)"
run_checked("run", "--table", table, "--sql", rows_sql)
sort_key = "name" if IS_CONTROL else "lower(name)"
sql = f"""FROM (SELECT id, name FROM t UNION ALL SELECT id, name FROM t ORDER BY {sort_key})
    WHERE id IN (SELECT id FROM t WHERE id > 7) LIMIT 2"""
outcome = run_command("query", "--table", table, "--sql", sql)
assert outcome.exit_code == 0, outcome.error
