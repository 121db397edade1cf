"""The supervisor of a worker of 1 GiB takes more than the 192 MiB that its budget assumes.

Its engine processes may still have all the rest. Any garbage fills its young generation,
so requests for metrics stand in for thousands of batches. Control: there are no requests.
"""

import re
from pathlib import Path

from support.nodes import Node, build_store_environment, create_stores, start_nodes
from support.scenario import IS_CONTROL, directory, require_setup

ALLOWANCE_MEBIBYTES = 192


def read_resident_mebibytes(node: Node) -> int:
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(re.findall(r"RssAnon:\s*(\d+) kB", status)[0]) >> 10


(store,) = create_stores(1)
coordinator = Node("coordinator", "coordinator")
worker = Node("worker", "worker", "--directory", directory)
coordinator.environment = build_store_environment(store.url)
worker.environment = {
    **coordinator.environment,
    "STAGEWRITE_COORDINATORS": coordinator.url,
    "STAGEWRITE_JAVA_OPTIONS": "-XX:MaxRAM=1g -XX:ActiveProcessorCount=2",
}
start_nodes([store, coordinator, worker])

for _ in range(0 if IS_CONTROL else 5000):
    status, _body = worker.send_request("GET", "/_admin/metrics")
    require_setup(status == 200, f"the metrics have the status {status}")
    if read_resident_mebibytes(worker) > ALLOWANCE_MEBIBYTES:
        break
size = read_resident_mebibytes(worker)
assert size <= ALLOWANCE_MEBIBYTES, f"the supervisor has {size} MiB"
