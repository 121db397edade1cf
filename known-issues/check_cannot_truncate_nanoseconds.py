"""A check fails on a fraction of a microsecond, although it and the query only cast the column.

The error recommends the cast that is already there. Checks open the input without its
truncatedColumns (InspectedVersion, UnprunedInputs).

Control: the statistics show a fraction, so the column has a nanosecond type.
"""

import pyarrow.parquet

from support.commands import run_command
from support.scenario import IS_CONTROL, directory

path = directory / "events.parquet"
offsets = [0, 1, 2001 if IS_CONTROL else 2000]
times = pyarrow.array(
    [1_700_000_000_000_000_000 + offset for offset in offsets], pyarrow.timestamp("ns")
)
pyarrow.parquet.write_table(pyarrow.table({"seen_at": times}), path)
sql = "SELECT seen_at::TIMESTAMP AS seen_at FROM events"
outcome = run_command(
    "run",
    "--table",
    directory / "table",
    "--input",
    f"events={path}",
    "--sql",
    sql,
    "--check",
    f"{sql} EXCEPT ALL FROM t",
)
assert outcome.exit_code == 0, f"{outcome}, expected exit_code=0"
