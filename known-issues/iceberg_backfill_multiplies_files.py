"""A partitioned job of over 48 batches can write several times the promised files.

Its Iceberg input follows the partitioning by text, except for a backfill that lies between
the batches that PartitionLocality samples. Control: the backfill comes first.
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
        directory / f"events/{min(index // 20, 2)}/{index:03}.parquet",
        f"SELECT range AS id, (DATE '2026-01-01' + {day})::VARCHAR AS day FROM range(8000)",
    )
copy = ("run", "--sql", "FROM events", "--batch-size", 0)
# Only the order of appends is defined.
for append_index in range(3):
    run_checked(
        *copy,
        "--table",
        directory / "imported",
        "--mode",
        "append",
        "--job-id",
        f"import-{append_index}",
        "--input",
        f"events={directory}/events/{append_index}",
    )
result = run_checked(
    *copy,
    "--table",
    directory / "shipments",
    "--input",
    f"events={directory}/imported",
    "--partition-by",
    "day",
)
file_limit = 2 * (FILE_COUNT + DAY_COUNT + 1)
assert result["fileCount"] <= file_limit, (
    f"{result['fileCount']} files exceed the bound of {file_limit}"
)
