"""A coordinator that cannot start a thread for 3 s stalls jobs until it is restarted.

The bounded executor drops a task whose thread does not start, which ends a repeated
task for good. Which task is lost is a race. Control: the limit is not lowered.
"""

import signal
import time

from support.commands import Command
from support.faults import restart_with_thread_limit, set_thread_limit
from support.nodes import Cluster
from support.scenario import IS_CONTROL, directory, require_setup, wait_until
from support.tables import write_parquet

JOB_COUNT = 40

for index in range(8):
    write_parquet(directory / f"events/{index}.parquet", f"SELECT {index} AS id")
cluster = Cluster(worker_count=2, slot_count=2)
coordinator = cluster.coordinator
restart_with_thread_limit(coordinator)
for worker in cluster.workers:
    worker.kill_process()
for index in range(JOB_COUNT):
    query = {
        "jobId": "first",
        "table": f"s3://warehouse/first{index}",
        "sql": "SELECT 1 AS id",
    }
    coordinator.send_request("POST", "/api/v1/submit", {"query": query})
require_setup(
    wait_until(lambda: coordinator.count_log_matches("runs with") >= JOB_COUNT),
    "the first jobs did not start",
)
set_thread_limit(10_000 if IS_CONTROL else 1)
cluster.store.process.send_signal(signal.SIGSTOP)
time.sleep(2)
cluster.store.process.send_signal(signal.SIGCONT)
time.sleep(1)
set_thread_limit(10_000)
if coordinator.has_exited():
    coordinator.start_process()
for worker in cluster.workers:
    worker.start_process()
wait_until(lambda: coordinator.count_log_matches("is COMMITTED") >= JOB_COUNT, 20)
cluster.workers[0].process.send_signal(signal.SIGSTOP)
outcome = Command(
    "run",
    "--table",
    "s3://warehouse/second",
    "--input",
    f"events={directory}/events",
    "--batch-size",
    0,
    "--sql",
    "FROM events",
    environment=cluster.environment,
).wait_for_exit(50)
assert outcome.exit_code == 0, f"no commit after the limit was lifted: {outcome}"
