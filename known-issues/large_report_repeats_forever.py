"""A batch whose fragment record exceeds 256 MiB is redelivered without limit.

One batch writes 3,650 partitions of 600 string columns. Its report exceeds the message
limit, so the coordinator disconnects the worker, and counts no failure.
Control: the table has 100 columns.
"""

from support.commands import Command
from support.nodes import Cluster
from support.scenario import IS_CONTROL, directory, wait_until
from support.tables import write_parquet

DISCONNECTION_LIMIT = 5

columns = ", ".join(
    f"md5((range + {index})::VARCHAR)[:16] AS c{index}"
    for index in range(100 if IS_CONTROL else 600)
)
days = write_parquet(
    directory / "days.parquet",
    f"SELECT DATE '2017-01-01' + range::INT AS event_day, {columns} FROM range(3650)",
)
cluster = Cluster(slot_memory="2GB", heap_size="4g")
job = Command(
    "run",
    "--table",
    "s3://warehouse/days",
    "--sql",
    "FROM days",
    "--input",
    f"days={days}",
    "--partition-by",
    "event_day",
    environment=cluster.environment,
)


def count_disconnections() -> int:
    return cluster.coordinator.count_log_matches("disconnected; redelivering")


wait_until(
    lambda: job.has_exited() or count_disconnections() >= DISCONNECTION_LIMIT, 150
)
assert job.has_exited(), (
    f"the job still runs after {count_disconnections()} disconnections"
)
