"""A follower that small objects have filled stays closed after its large objects are deleted.

Those deletes would free enough space, but are behind the entries that it cannot store.
Control: its disk has space for all objects.
"""

import os

from support.nodes import create_stores, get_s3_status, put_object, start_nodes
from support.quota import MEBIBYTE, enable_quota, put_small_objects, set_free_bytes
from support.scenario import IS_CONTROL, require_setup, wait_until

stores = create_stores(3)
enable_quota(stores[2])
start_nodes(stores)
client = stores[0].create_s3_client()
large_keys = [f"large{index}" for index in range(12)]
for key in large_keys:
    put_object(client, key, os.urandom(16 * MEBIBYTE))
set_free_bytes(stores[2], (2000 if IS_CONTROL else 10) * MEBIBYTE)
put_small_objects(client, [f"key{index}" for index in range(500)])
objects = {"Objects": [{"Key": key} for key in large_keys]}
require_setup(
    IS_CONTROL or wait_until(lambda: stores[2].count_log_matches("No space left")),
    "the disk did not fill",
)
require_setup(
    wait_until(lambda: get_s3_status(client.delete_objects, Delete=objects) == 200),
    "the delete failed",
)
assert wait_until(stores[2].is_ready, 60), "the follower stays closed"
