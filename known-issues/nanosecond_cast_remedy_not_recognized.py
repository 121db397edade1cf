"""Jobs fail with "Cast it to TIMESTAMP", although each nanosecond value is only used in that cast.

TruncatingCasts.dropsAllNanoseconds is false for a query with any EXCEPT, INTERSECT or recursive CTE,
even over other columns, and for a value that passes through UNNEST, a lambda or LATERAL.

Control: the statistics show a fraction, so the columns have a nanosecond type.
"""

import pyarrow.parquet

from support.commands import run_command
from support.scenario import IS_CONTROL, directory

QUERIES = [
    "SELECT seen_at::TIMESTAMP AS t FROM events WHERE id IN (SELECT id FROM events EXCEPT SELECT 3)",
    "SELECT scan::TIMESTAMP AS t FROM events, unnest(scans) AS items(scan)",
    "SELECT list_transform(scans, lambda scan: scan::TIMESTAMP) AS t FROM events",
    "SELECT copy::TIMESTAMP AS t FROM events, LATERAL (SELECT seen_at AS copy)",
]
path = directory / "events.parquet"
offsets = [0, 1, 2001 if IS_CONTROL else 2000]
times = pyarrow.array(
    [1_700_000_000_000_000_000 + offset for offset in offsets], pyarrow.timestamp("ns")
)
scans = pyarrow.ListArray.from_arrays([0, 1, 2, 3], times)
pyarrow.parquet.write_table(
    pyarrow.table({"id": [1, 2, 3], "seen_at": times, "scans": scans}), path
)
exit_codes = [
    run_command(
        "run",
        "--table",
        directory / f"table{index}",
        "--input",
        f"events={path}",
        "--sql",
        sql,
    ).exit_code
    for index, sql in enumerate(QUERIES)
]
assert exit_codes == [0] * len(QUERIES), f"exit_codes={exit_codes}, expected only 0"
