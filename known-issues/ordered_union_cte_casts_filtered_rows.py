"""With LIMIT, a local query casts the excluded rows of a materialized UNION ALL, and fails.

Control: the query has no LIMIT.
"""

from support.commands import run_checked, run_command
from support.scenario import IS_CONTROL, directory

table = directory / "attributes"
values = "FROM (VALUES (1, 'size', '12'), (2, 'colour', 'red')) v(id, kind, val)"
run_checked("run", "--table", table, "--sql", values)
sql = f"""WITH u AS MATERIALIZED (
    SELECT kind, val::INT AS n FROM t UNION ALL SELECT kind, id FROM t)
    SELECT n FROM u WHERE kind = 'size' {"" if IS_CONTROL else "LIMIT 100"}"""
outcome = run_command("query", "--table", table, "--sql", sql)
assert outcome.exit_code == 0, outcome.error
