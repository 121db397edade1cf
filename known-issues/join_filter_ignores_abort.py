"""An aborted job with a slow key on the small side of an inner join blocks later jobs.

The join filter runs that SQL in the fetch phase, which is not interrupted, and keeps
the worker's fetch permits. Whether they run out depends on the delivery order.
Control: a left join, which has no filter.
"""

import time

from support.commands import Command, run_checked
from support.nodes import Cluster
from support.scenario import IS_CONTROL, directory, require_setup, wait_until
from support.tables import write_parquet

ROW_COUNT = 200_000

for index in range(20):
    write_parquet(
        directory / f"events/{index}.parquet",
        f"""SELECT range AS id, range % 100 AS lane, (hash(range) >> 1)::BIGINT AS amount
        FROM range({index * ROW_COUNT}, {(index + 1) * ROW_COUNT})""",
    )
lanes = write_parquet(
    directory / "lanes.parquet", "SELECT md5(range::VARCHAR) AS name FROM range(5000)"
)
cluster = Cluster(worker_count=2, slot_memory="400MB", heap_size="600m")
events = ("--input", f"events={directory}/events", "--batch-size", 0)
slow_job = ("--table", "s3://warehouse/slow", "--job-id", "slow")
sql = f"""SELECT events.*, name FROM events {"LEFT" if IS_CONTROL else "INNER"} JOIN (
    SELECT name, levenshtein(repeat(name, 1000), repeat(reverse(name), 1000)) % 100 AS lane
    FROM lanes) USING (lane)"""
Command(
    "run",
    *slow_job,
    *events,
    "--input",
    f"lanes={lanes}",
    "--sql",
    sql,
    environment=cluster.environment,
)
require_setup(
    wait_until(lambda: cluster.coordinator.count_log_matches("job=slow runs with")),
    "the job did not start",
)
time.sleep(8)
run_checked("job", "abort", *slow_job, environment=cluster.environment)
time.sleep(12)  # A cancelled attempt must be killed within 10 s.
outcome = Command(
    "run",
    "--table",
    "s3://warehouse/copy",
    *events,
    "--sql",
    "FROM events",
    environment=cluster.environment,
).wait_for_exit(45)
assert outcome.exit_code == 0, f"the next job is blocked: {outcome}"
