"""main.orders.id is refused for a warehouse table without a namespace.

Control: orders.id.
"""

from support.scenario import IS_CONTROL
from support.statements import run_checked_sql, run_sql

run_checked_sql("CREATE TABLE orders AS SELECT 1 AS id")
outcome = run_sql(f"SELECT {'' if IS_CONTROL else 'main.'}orders.id FROM orders")
assert outcome.exit_code == 0, f"the column is refused: {outcome}"
