"""A JSON lookup in a lambda cannot read its list of paths from a select item's alias.

Control: the list is written in the lookup.
"""

from support.scenario import IS_CONTROL
from support.statements import run_checked_sql, run_sql

run_checked_sql("""CREATE TABLE t AS SELECT ['{"a": 1, "b": 2}'] AS documents""")
paths = "['$.a', '$.b']"
operand = paths if IS_CONTROL else "paths"
outcome = run_sql(
    f"SELECT {paths} AS paths, [d ->> {operand} FOR d IN documents] AS fields FROM t"
)
assert outcome.exit_code == 0, outcome.error
