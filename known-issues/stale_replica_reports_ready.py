"""A store node that accepts no peer connections falls behind, but stays ready.

Control: no connection is blocked.
"""

import os
import time

from support.nodes import create_store, put_object, reserve_port, start_nodes
from support.proxy import PeerProxy
from support.scenario import IS_CONTROL

OBJECT_COUNT = 20

peer_ports = [reserve_port() for _ in range(3)]
proxy = PeerProxy(peer_ports[2])
stores = [create_store(index, [*peer_ports[:2], proxy.port]) for index in (0, 1)]
stores.append(create_store(2, peer_ports))
client = start_nodes(stores)[0].create_s3_client()
if not IS_CONTROL:
    proxy.block_connections()
time.sleep(5)
for index in range(OBJECT_COUNT):
    put_object(client, f"data/{index}", os.urandom(100_000))
time.sleep(20)
body_count = len(list(stores[2].directory.glob("groups/*/bodies/*")))
assert body_count >= OBJECT_COUNT or not stores[2].is_ready(), (
    f"the node is ready with {body_count} of {OBJECT_COUNT} bodies"
)
