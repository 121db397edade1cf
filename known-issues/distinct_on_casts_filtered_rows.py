"""A filter on a function of a DISTINCT ON key runs after the cast of the rows that it excludes.

Control: the filter compares the key itself.
"""

from support.commands import run_checked, run_command
from support.scenario import IS_CONTROL, directory

table = directory / "attributes"
values = "FROM (VALUES (1, 'size', '12'), (2, 'colour', 'red')) v(id, kind, val)"
run_checked("run", "--table", table, "--sql", values)
sql = f"""SELECT n FROM (SELECT DISTINCT ON (kind) kind, val::INT AS n FROM t)
    WHERE {"kind" if IS_CONTROL else "lower(kind)"} = 'size'"""
outcome = run_command("query", "--table", table, "--sql", sql)
assert outcome.exit_code == 0, outcome.error
