"""A floating-point sum depends on how its rows are divided into batches.

Control: the values are decimals.
"""

from support.commands import run_checked
from support.scenario import IS_CONTROL, directory
from support.tables import query_table, write_parquet

value_type = "DECIMAL(18, 1)" if IS_CONTROL else "DOUBLE"
write_parquet(directory / "events/0.parquet", f"SELECT 1e16::{value_type} AS x")
for index in range(1, 4):
    write_parquet(
        directory / f"events/{index}.parquet",
        f"SELECT 1::{value_type} AS x FROM range(100)",
    )
sums = []
for batch_size in ("0", "1GB"):
    table = directory / f"table_{batch_size}"
    run_checked(
        "run",
        "--table",
        table,
        "--input",
        f"events={directory}/events",
        "--batch-size",
        batch_size,
        "--sql",
        "SELECT sum(x) AS total FROM events",
    )
    sums += query_table(table, "FROM t")
assert sums[0] == sums[1], f"sums={sums}"
