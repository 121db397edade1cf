"""A lambda that contains an aggregate of a JSON lookup fails with an internal error of the engine.

Control: a subquery computes the aggregate.
"""

from support.scenario import IS_CONTROL
from support.statements import run_sql

ROWS = """(VALUES ('{"a": "p"}'::JSON, ['x'])) v(j, tags)"""
LAMBDA_QUERY = (
    f"SELECT [max(j ->> 'a') || x FOR x IN tags] AS labels FROM {ROWS} GROUP BY tags"
)
CONTROL_QUERY = f"""
SELECT [prefix || x FOR x IN tags] AS labels
FROM (SELECT max(j ->> 'a') AS prefix, tags FROM {ROWS} GROUP BY tags)
"""
outcome = run_sql(CONTROL_QUERY if IS_CONTROL else LAMBDA_QUERY)
assert outcome.exit_code == 0, f"the query fails: {outcome.error}"
