"""verify --rerun rejects a correct table if a correlated LIMIT reads a CTE.

Control: the subquery reads the input itself.
"""

from support.commands import run_checked, run_command
from support.scenario import IS_CONTROL, directory, require_setup
from support.tables import query_table, write_parquet

prices = write_parquet(
    directory / "prices.parquet",
    "SELECT range % 2000 AS k, range * 7919 % 1009 AS price FROM range(40000)",
)
orders = write_parquet(
    directory / "orders.parquet", "SELECT range AS k FROM range(2000)"
)
source = "prices" if IS_CONTROL else "valid_prices"
sql = f"""WITH valid_prices AS (FROM prices WHERE price >= 0)
    SELECT k, (SELECT price FROM {source} p WHERE p.k = o.k LIMIT 1) AS price FROM orders o"""
table = directory / "table"
run_checked(
    *("run", "--table", table, "--sql", sql),
    *("--input", f"prices={prices}", "--input", f"orders={orders}"),
)
require_setup(
    query_table(table, "FROM t ORDER BY k")
    == [(key, key * 7919 % 1009) for key in range(2000)],
    "the job did not select the first rows",
)
outcome = run_command("verify", "--table", table, "--rerun")
assert outcome.exit_code == 0, f"a correct table fails verification: {outcome.error}"
