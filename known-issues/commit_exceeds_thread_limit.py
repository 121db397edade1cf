"""A coordinator that may have 512 threads cannot commit a job of 1,500 files.

StagingReader starts one thread for each of up to 1,024 requests, and fails if one
cannot start. Control: the limit is 10,000 threads.
"""

from support.commands import Command, run_checked
from support.faults import restart_with_thread_limit, set_thread_limit
from support.nodes import Cluster
from support.scenario import IS_CONTROL, require_setup

cluster = Cluster()
restart_with_thread_limit(cluster.coordinator)
job = (
    "--table",
    "s3://warehouse/customers",
    "--job-id",
    "nightly",
    "--partition-by",
    "id",
    "--sql",
    "SELECT range AS id FROM range(1500)",
)
run_checked("run", *job, "--no-commit", environment=cluster.environment)
set_thread_limit(10_000 if IS_CONTROL else 512)
cluster.store.send_request("PUT", "/_admin/faults", {"requestLatencyMillis": 1000})
outcome = Command("run", *job, environment=cluster.environment).wait_for_exit(90)
failure_count = cluster.coordinator.count_log_matches("unable to create native thread")
require_setup(
    outcome.exit_code == 0 or failure_count > 0, f"another failure: {outcome}"
)
assert outcome.exit_code == 0, f"no commit under the thread limit: {outcome}"
