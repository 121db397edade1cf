"""INT96 timestamps in a file without an Arrow schema are truncated to microseconds.

Control: the file stores them as INT64.
"""

import pyarrow.parquet

from support.commands import run_unless_refused
from support.scenario import IS_CONTROL, directory
from support.tables import query_table

path = directory / "events.parquet"
times = pyarrow.array(
    [1_700_000_000_000_000_001, 1_700_000_000_000_000_002], pyarrow.timestamp("ns")
)
pyarrow.parquet.write_table(
    pyarrow.table({"ts": times}),
    path,
    use_deprecated_int96_timestamps=not IS_CONTROL,
    store_schema=False,
)
table = directory / "table"
run_unless_refused(
    "run",
    "--table",
    table,
    "--input",
    f"events={path}",
    "--sql",
    "SELECT count(DISTINCT ts) AS n FROM events",
)
distinct_count = query_table(table, "FROM t")[0][0]
assert distinct_count == 2, f"distinct_count={distinct_count}, expected 2"
