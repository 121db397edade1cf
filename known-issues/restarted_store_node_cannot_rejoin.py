"""With one store node down, a second that merely restarts cannot rejoin.

It cannot tell whether its disk was rolled back, so it waits for both other members.
Control: no node is down.
"""

from support.nodes import create_stores, get_s3_status, put_object, start_nodes
from support.scenario import IS_CONTROL, require_setup, wait_until

stores = start_nodes(create_stores(3))
client = stores[0].create_s3_client(timeout_seconds=5)
put_object(client, "key", b"x")
if not IS_CONTROL:
    stores[2].kill_process()
stores[1].kill_process()
stores[1].start_process()
require_setup(
    wait_until(lambda: stores[1].send_request("GET", "/_admin/health")[0]),
    "the node did not start",
)
assert wait_until(lambda: get_s3_status(client.get_object, Key="key") == 200, 20), (
    "reads stay unavailable with two nodes running"
)
