"""A replacement at another address stops the store if node 1 is restarted before node 0.

It asks only the first member for the store's identity. Control: node 0 is first.
"""

import shutil

from support.nodes import create_store, put_object, reserve_port, start_nodes
from support.scenario import IS_CONTROL, require_setup, wait_until

peer_ports = [reserve_port() for _ in range(3)]
stores = start_nodes([create_store(index, peer_ports) for index in range(3)])
put_object(stores[0].create_s3_client(), "key", b"x")
stores[2].kill_process()
shutil.rmtree(stores[2].directory)
peer_ports[2] = reserve_port()
create_store(2, peer_ports).start_process()
index = 0 if IS_CONTROL else 1
put_object(stores[1 - index].create_s3_client(), "key", b"y")
stores[index].kill_process()
restarted = create_store(index, peer_ports)
restarted.start_process()
require_setup(
    wait_until(lambda: restarted.send_request("GET", "/_admin/health")[0]),
    "the node did not start",
)
assert wait_until(restarted.is_ready, 30), "the restarted node is not ready"
