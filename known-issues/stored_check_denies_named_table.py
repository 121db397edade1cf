"""A stored check that names a warehouse table is refused, as if that did not exist.

Control: the check uses the table's last name.
"""

from support.scenario import IS_CONTROL
from support.statements import run_checked_sql, run_sql

name = "lines" if IS_CONTROL else "billing.lines"
check = f"SELECT id FROM {name} GROUP BY 1 HAVING count(*) > 1"
run_checked_sql("CREATE TABLE billing.lines AS SELECT 1 AS id")
outcome = run_sql(
    f"ALTER TABLE billing.lines SET ('stagewrite.check.unique_id' = '{check}')"
)
assert outcome.exit_code == 0, f"the check is refused: {outcome}"
