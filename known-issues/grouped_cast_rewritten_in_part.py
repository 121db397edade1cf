"""A grouped cast of text to DECIMAL is refused if it is repeated in a wider expression.

A guard rewrites only the key. Control: the cast is not repeated.
"""

from support.commands import run_command
from support.scenario import IS_CONTROL, directory
from support.tables import write_parquet

path = write_parquet(directory / "fees.parquet", "SELECT '1.50' AS fee FROM range(3)")
total = "count(*)" if IS_CONTROL else "fee::DECIMAL(9, 2) * count(*)"
outcome = run_command(
    "run",
    "--table",
    directory / "table",
    "--input",
    f"fees={path}",
    "--sql",
    f"SELECT fee::DECIMAL(9, 2) AS price, {total} AS total FROM fees GROUP BY 1",
)
assert outcome.exit_code == 0, outcome.error
