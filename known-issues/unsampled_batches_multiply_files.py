"""A partitioned job of over 48 batches can write several times the promised files.

The input follows the partitioning, except for a backfill that lies between the batches
that PartitionLocality samples. Control: the backfill comes first.
"""

from support.commands import run_checked
from support.scenario import IS_CONTROL, directory
from support.tables import write_parquet

FILE_COUNT = 100
DAY_COUNT = 80
BACKFILL_INDEXES = range(20) if IS_CONTROL else range(20, 40)

days = iter(range(DAY_COUNT))
for index in range(FILE_COUNT):
    day = f"(range % {DAY_COUNT})::INT" if index in BACKFILL_INDEXES else next(days)
    write_parquet(
        directory / f"events/{index:03}.parquet",
        f"SELECT range AS id, DATE '2026-01-01' + {day} AS day FROM range(8000)",
    )
result = run_checked(
    "run",
    "--table",
    directory / "shipments",
    "--input",
    f"events={directory}/events",
    "--sql",
    "FROM events",
    "--partition-by",
    "day",
    "--batch-size",
    0,
)
file_limit = 2 * (FILE_COUNT + DAY_COUNT + 1)
assert result["fileCount"] <= file_limit, (
    f"{result['fileCount']} files exceed the bound of {file_limit}"
)
