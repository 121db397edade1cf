"""A plan of 0.4.0 stores SQL in which that release has already bound a name wrongly.

The current release finishes such an open job with the wrong rows, and verify --rerun repeats the mistake.
Control: the current release plans the jobs.
"""

from support.commands import run_checked, run_command
from support.releases import build_release
from support.statements import WAREHOUSE, select_rows

old_launcher = build_release("0.4.0")
SETUP = """
CREATE TABLE shop.customer AS FROM (VALUES (1), (2), (3)) v(id);
CREATE TABLE shop.events AS SELECT {'id': 1} AS customer
"""
QUERY = """
FROM shop.customer
WHERE EXISTS (FROM shop.events e WHERE e.customer.id = shop.customer.id)
"""
table = WAREHOUSE / "resumed"
job = ("run", "--warehouse", WAREHOUSE, "--table", table, "--job-id", "open")
run_checked("sql", "--warehouse", WAREHOUSE, "--sql", SETUP, launcher=old_launcher)
run_checked(*job, "--sql", QUERY, "--no-commit", launcher=old_launcher)
run_checked(*job, "--sql", QUERY)
rows = select_rows("FROM resumed ORDER BY ALL")
rerun = run_command("verify", "--table", table, "--rerun")
assert rows == [[1]], (
    f"the resumed job published {rows}, and verify --rerun exits {rerun.exit_code}"
)
