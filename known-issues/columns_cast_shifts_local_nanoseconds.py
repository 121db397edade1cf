"""COLUMNS(...)::TIMESTAMP over a nanosecond instant and a local timestamp shifts the local one.

TruncatingCasts.rewriteSql wraps the operand of the one parsed cast in the conversion for one bound
type. DuckDB expands COLUMNS afterwards, so every column gets that conversion.

Control: each column has its own cast.
"""

import pyarrow.parquet

from support.commands import run_checked
from support.scenario import IS_CONTROL, directory
from support.tables import query_table

path = directory / "events.parquet"
values = [1_798_779_599_999_999_999]  # 2027-01-01 04:59:59.999999999
columns = {
    "z": pyarrow.array(values, pyarrow.timestamp("ns", "UTC")),
    "n": pyarrow.array(values, pyarrow.timestamp("ns")),
}
pyarrow.parquet.write_table(pyarrow.table(columns), path)
items = (
    "z::TIMESTAMP AS z, n::TIMESTAMP AS n"
    if IS_CONTROL
    else "COLUMNS('^(z|n)$')::TIMESTAMP"
)
table = directory / "table"
run_checked(
    "run",
    "--table",
    table,
    "--input",
    f"e={path}",
    "--time-zone",
    "America/New_York",
    "--sql",
    f"SELECT {items} FROM e WHERE z IS NOT NULL AND n IS NOT NULL",
)
actual = query_table(table, "SELECT z::VARCHAR, n::VARCHAR FROM t")
expected = [("2026-12-31 23:59:59.999999", "2027-01-01 04:59:59.999999")]
assert actual == expected, f"rows={actual}, expected {expected}"
