"""A local union's qualified sort key does not bind if its branch has DISTINCT ON.

Control: the sort key is not qualified.
"""

from support.commands import run_checked, run_command
from support.scenario import IS_CONTROL, directory

table = directory / "orders"
rows = "FROM (VALUES (1, 30), (2, 20), (3, 10)) v(id, price)"
run_checked("run", "--table", table, "--sql", rows)
sql = f"""SELECT 99 AS price, 9 AS id
    UNION ALL BY NAME SELECT DISTINCT ON (t.id) t.id, t.price FROM t
    ORDER BY {"id" if IS_CONTROL else "t.id"} LIMIT 1"""
outcome = run_command("query", "--table", table, "--sql", sql)
assert outcome.exit_code == 0, outcome.error
assert outcome.result["rows"] == [{"price": 30, "id": 1}], outcome.result
