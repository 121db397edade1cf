"""The planner's sample misses the very rare values of a computed partition column.

Control: the values are equally frequent.
"""

from support.commands import run_checked
from support.scenario import IS_CONTROL, directory
from support.tables import write_parquet

FILE_COUNT = 8
ROWS_PER_FILE = 200_000
PARTITION_COUNT = 100

for index in range(FILE_COUNT):
    write_parquet(
        directory / f"events/{index}.parquet",
        f"SELECT {index * ROWS_PER_FILE} + range AS id FROM range({ROWS_PER_FILE})",
    )
region = f"hash(id, 1) % {PARTITION_COUNT}"
if not IS_CONTROL:
    region = f"CASE WHEN hash(id) % 2000 > 0 THEN 0 ELSE {region} END"
result = run_checked(
    "run",
    "--table",
    directory / "table",
    "--input",
    f"events={directory}/events",
    "--sql",
    f"SELECT id, ({region})::INTEGER AS region FROM events",
    "--partition-by",
    "region",
    "--batch-size",
    0,
)
file_limit = 2 * (FILE_COUNT + PARTITION_COUNT + 1)
assert result["fileCount"] <= file_limit, (
    f"{result['fileCount']} files exceed the bound of {file_limit}"
)
