"""A guard refuses a ROLLUP by position beside a column of that name in another table.

Control: both keys are named.
"""

from support.commands import run_command
from support.scenario import IS_CONTROL, directory, require_setup
from support.tables import write_parquet

path = write_parquet(directory / "orders.parquet", "SELECT 1 AS id, 'north' AS region")
key = "o.region" if IS_CONTROL else "1"
outcome = run_command(
    "run",
    "--table",
    directory / "table",
    "--input",
    f"orders={path}",
    "--sql",
    f"""SELECT o.region, c.region AS other, count(*) AS n
    FROM orders o JOIN orders c USING (id) GROUP BY ROLLUP ({key}, c.region)""",
)
require_setup(outcome.exit_code in (0, 2), f"another failure: {outcome}")
assert outcome.exit_code == 0, f"the query is refused: {outcome.error}"
