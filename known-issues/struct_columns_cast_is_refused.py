"""A guard refuses a cast from text of COLUMNS(struct.*).

Control: the query names the fields.
"""

from support.commands import run_command
from support.scenario import IS_CONTROL, directory
from support.tables import write_parquet

orders = write_parquet(
    directory / "orders.parquet", "SELECT {'net': '12.50', 'tax': '2.50'} AS amounts"
)
select_list = (
    "amounts.net::DECIMAL(9, 2) AS net, amounts.tax::DECIMAL(9, 2) AS tax"
    if IS_CONTROL
    else "COLUMNS(amounts.*)::DECIMAL(9, 2)"
)
outcome = run_command(
    "run",
    "--table",
    directory / "table",
    "--input",
    f"orders={orders}",
    "--sql",
    f"SELECT {select_list} FROM orders",
)
assert outcome.exit_code == 0, f"the query is refused: {outcome.error}"
