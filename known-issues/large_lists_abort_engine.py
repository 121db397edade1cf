"""LIST values of 4 MB in an exchange abort the engine process of a slot with 128 MB.

At the memory limit, ListBuffer's call of duckdb_list_vector_reserve throws a C++
exception that the driver does not catch. Control: the lists have 5,000 integers.
"""

from support.commands import Command
from support.nodes import Cluster
from support.scenario import IS_CONTROL, directory, require_setup, wait_until
from support.tables import write_parquet

length = 5000 if IS_CONTROL else 500_000
for index in range(30):
    write_parquet(
        directory / f"readings/{index}.parquet",
        f"SELECT {index} AS id, 1 AS sensor, {length} AS length",
    )
cluster = Cluster(slot_memory="128MB", heap_size="2g")
job = Command(
    "run",
    "--table",
    "s3://warehouse/result",
    "--input",
    f"readings={directory}/readings",
    "--batch-size",
    0,
    "--sql",
    """SELECT id, samples, row_number() OVER (PARTITION BY sensor ORDER BY id) AS n
    FROM (SELECT id, sensor, range(length) AS samples FROM readings)""",
    environment=cluster.environment,
)


def count_crashes() -> int:
    return cluster.workers[0].count_log_matches("An engine process with")


require_setup(
    wait_until(lambda: job.has_exited() or count_crashes()), "the job did not end"
)
assert count_crashes() == 0, "an engine process crashed"
