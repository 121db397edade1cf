"""Deleting half of a full store's small objects does not shrink its database.

A compaction rewrites all remaining values, and is skipped unless they fit in a third
of the free space above 64 MiB.
Control: all objects are deleted.
"""

from support.nodes import create_stores, get_s3_status, start_nodes
from support.quota import (
    MEBIBYTE,
    enable_quota,
    measure_used_bytes,
    put_small_objects,
    set_free_bytes,
)
from support.scenario import IS_CONTROL, require_setup, wait_until

store = create_stores(1)[0]
enable_quota(store)
start_nodes([store])
client = store.create_s3_client()
keys = [f"key{index:04}" for index in range(1000)]
put_small_objects(client, keys)
set_free_bytes(store, 100 * MEBIBYTE)
require_setup(
    wait_until(lambda: measure_used_bytes(store, "*.sst") > 60 * MEBIBYTE),
    "the values did not reach the table files",
)
objects = {"Objects": [{"Key": key} for key in keys[: 1000 if IS_CONTROL else 500]]}
require_setup(
    get_s3_status(client.delete_objects, Delete=objects) == 200, "the delete failed"
)
assert wait_until(lambda: measure_used_bytes(store, "*.sst") < 45 * MEBIBYTE, 15), (
    "the table files keep the deleted values"
)
