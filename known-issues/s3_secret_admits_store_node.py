"""An empty node with only the S3 credentials joins the store at a stopped node's address.

The peer secret defaults to the S3 secret, and a replacement has no other credential.
Control: the store has its own STAGEWRITE_PEER_SECRET.
"""

import shutil

from support.nodes import create_stores, start_nodes
from support.scenario import IS_CONTROL, require_setup, wait_until

stores = create_stores(3)
if IS_CONTROL:
    for store in stores:
        store.environment = {"STAGEWRITE_PEER_SECRET": "3" * 64}
start_nodes(stores)
replacement = stores[2]
replacement.kill_process()
shutil.rmtree(replacement.directory)
replacement.environment = {}
replacement.start_process()
require_setup(
    wait_until(lambda: replacement.send_request("GET", "/_admin/health")[0]),
    "the node did not start",
)
assert not wait_until(replacement.is_ready, 20), (
    "the node joined with the S3 credentials"
)
