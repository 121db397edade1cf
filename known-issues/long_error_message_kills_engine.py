"""A data error that quotes over 20 million characters ends the engine process.

The worker cannot decode the report, so the job exits with the retryable code 1 in
place of 7. Control: the value has 1 MB.
"""

from support.commands import Command
from support.nodes import Cluster
from support.scenario import IS_CONTROL, directory, require_setup, wait_until
from support.tables import write_parquet

length = 1_000_000 if IS_CONTROL else 21_000_000
events = write_parquet(
    directory / "events.parquet", f"SELECT repeat('x', {length}) AS payload"
)
cluster = Cluster(slot_memory="2GB", heap_size="2g")
job = Command(
    "run",
    "--table",
    "s3://warehouse/amounts",
    "--input",
    f"events={events}",
    "--sql",
    "SELECT payload::INTEGER AS amount FROM events",
    environment=cluster.environment,
)


def count_crashes() -> int:
    return cluster.workers[0].count_log_matches("An engine process with")


require_setup(
    wait_until(lambda: job.has_exited() or count_crashes()), "the job did not end"
)
assert count_crashes() == 0, "the worker ended an engine process"
assert job.wait_for_exit().exit_code == 7
