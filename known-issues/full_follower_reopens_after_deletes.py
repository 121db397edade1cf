"""A follower whose disk fills while both others have space reopens after deletes.

It accepts log entries down to its last byte, and its disk keeps its size.
"""

from support.nodes import create_stores, get_s3_status, start_nodes
from support.quota import MEBIBYTE, enable_quota, put_small_objects, set_free_bytes
from support.scenario import require_setup, wait_until

stores = create_stores(3)
enable_quota(stores[2])
start_nodes(stores)
set_free_bytes(stores[2], 20 * MEBIBYTE)
client = stores[0].create_s3_client()
keys = [f"key{index}" for index in range(500)]
put_small_objects(client, keys)
objects = {"Objects": [{"Key": key} for key in keys]}
require_setup(
    wait_until(lambda: get_s3_status(client.delete_objects, Delete=objects) == 200),
    "the delete failed",
)
require_setup(
    wait_until(lambda: stores[2].count_log_matches("No space left")),
    "the disk did not fill",
)
require_setup(
    wait_until(lambda: stores[2].count_log_matches("the replica in")),
    "no replica closed",
)
assert wait_until(stores[2].is_ready), "the follower stays closed in an empty store"
