"""A correlated LIMIT with an inner subquery takes the lowest value, not the first row.

Control: the subquery has an ORDER BY.
"""

from support.commands import run_checked
from support.scenario import IS_CONTROL, directory
from support.tables import query_table, write_parquet

path = write_parquet(
    directory / "prices.parquet",
    "SELECT range AS id, range // 3 AS k, [20, 10, 30][range % 3 + 1] AS price FROM range(30)",
)
order_by = "ORDER BY id" if IS_CONTROL else ""
sql = f"""SELECT (
    SELECT price FROM t WHERE k = o.k AND id <= o.id AND id IN (SELECT id FROM t) {order_by} LIMIT 1
    ) AS price FROM t o"""
table = directory / "table"
run_checked("run", "--table", table, "--input", f"t={path}", "--sql", sql)
prices = query_table(table, "SELECT DISTINCT price FROM t")
assert prices == [(20,)], f"a later row was selected: {prices=}"
