"""A stage's only batch hangs in one worker's upload, and an idle worker does not repeat it.

Until a batch of the stage has finished, an attempt is a straggler only after 90 s.
Control: the first worker is killed.
"""

from support.commands import Command
from support.nodes import Node, build_store_environment, start_nodes
from support.proxy import WAREHOUSE_URL, ProxiedStore
from support.scenario import IS_CONTROL, directory, require_setup

store = ProxiedStore()
coordinator = Node("coordinator", "coordinator", heap_size="2g")
environment = {
    **build_store_environment(store.node.url),
    "STAGEWRITE_COORDINATORS": coordinator.url,
}
options = ("--slots", 1, "--slot-memory", "500MB", "--directory", directory)
faulty_worker = Node("faulty", "worker", *options, heap_size="1g")
healthy_worker = Node("healthy", "worker", *options, heap_size="1g")
coordinator.environment = healthy_worker.environment = environment
faulty_worker.environment = {**environment, **store.environment}
start_nodes([coordinator, faulty_worker])

store.blocked_pattern = "PUT "
job = Command(
    "run",
    "--table",
    f"{WAREHOUSE_URL}/result",
    "--sql",
    "SELECT 1 AS id",
    environment=environment,
)
store.wait_for_blocked_request()
if IS_CONTROL:
    faulty_worker.kill_process()
start_nodes([healthy_worker])
outcome = job.wait_for_exit(30)
require_setup(outcome.exit_code in (0, None), f"the job has {outcome}")
assert outcome.exit_code == 0, "the job is unfinished after 30 s beside an idle worker"
