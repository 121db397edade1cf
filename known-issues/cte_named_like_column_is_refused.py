"""A sorted CTE is refused if a correlated FROM clause in its filter has a column of the CTE's name.

Control: the CTE has another name.
"""

from support.commands import run_checked, run_command
from support.scenario import IS_CONTROL, directory

rows = "FROM (VALUES ('a', 10), ('a', 20), ('b', 5), ('c', 15)) v(region, revenue)"
table = directory / "sales"
run_checked("run", "--table", table, "--sql", rows)
name = "totals" if IS_CONTROL else "revenue"
template = f"""WITH {name} AS (
    SELECT region, sum(revenue) AS total FROM t GROUP BY region ORDER BY total DESC)
    SELECT region FROM {name} WHERE total > (
        SELECT {{}}(revenue) FROM (FROM t WHERE t.revenue <= total)) LIMIT 1"""
query = run_command("query", "--table", table, "--sql", template.format("avg"))
checked_job = run_command(
    *("run", "--table", directory / "checked", "--sql", rows),
    *("--check", template.format("sum")),
)
assert (query.exit_code, checked_job.exit_code) == (0, 0), (query, checked_job)
assert query.result["rows"] == [{"region": "a"}], query.result
