"""A small partitioned job with many columns writes one file for every few rows.

LayoutPlanner leaves a small batch unsorted, although its open partitions exceed the
heap's share, so files are finished after every chunk. Control: the input is sorted.
"""

from support.commands import run_checked
from support.nodes import Cluster
from support.scenario import IS_CONTROL, directory
from support.tables import write_parquet

PARTITION_COUNT = 1095

columns = ", ".join(f"(range + {index}) % 10 AS c{index}" for index in range(199))
events = write_parquet(
    directory / "events.parquet",
    f"""SELECT DATE '2024-01-01' + (hash(range) % {PARTITION_COUNT})::INT AS event_day,
    {columns} FROM range(13000) {"ORDER BY event_day" if IS_CONTROL else ""}""",
)
cluster = Cluster(heap_size="512m")
result = run_checked(
    "run",
    "--table",
    "s3://warehouse/events",
    "--input",
    f"events={events}",
    "--sql",
    "FROM events",
    "--partition-by",
    "event_day",
    environment=cluster.environment,
)
file_limit = 2 * (1 + PARTITION_COUNT + 1)
assert result["fileCount"] <= file_limit, (
    f"{result['fileCount']} files exceed the bound of {file_limit}"
)
