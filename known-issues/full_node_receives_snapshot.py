"""A node with a full disk receives a snapshot that is no larger than its own data.

Its disk has no space for both the snapshot and its stale replica, and keeps its size.
"""

import shutil

from support.nodes import create_stores, get_s3_status, start_nodes
from support.quota import MEBIBYTE, enable_quota, put_small_objects, set_free_bytes
from support.scenario import require_setup, wait_until


def compute_group_index(key: str) -> int:
    checksum = 0xFFFFFFFF
    for byte in f"o/warehouse/{key}".encode():
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return ((checksum ^ 0xFFFFFFFF) * 0x9E3779B97F4A7C15 % 2**64 >> 33) % 3


stores = create_stores(3)
enable_quota(stores[2])
start_nodes(stores)
client = stores[0].create_s3_client()
candidates = (f"key{index}" for index in range(2000))
keys = [key for key in candidates if compute_group_index(key) == 0][:400]
put_small_objects(client, keys)
stores[2].kill_process()
# A start frees the space of the working database.
shutil.rmtree(stores[2].directory / "groups/0/replica/database")
set_free_bytes(stores[2], 20 * MEBIBYTE)
# The snapshot after 64 MiB purges the log, except for its last 1,024 entries.
put_small_objects(client, keys[:200])
for _ in range(1030):
    get_s3_status(client.delete_object, Key=keys[0])
put_small_objects(client, keys + keys[:50])
stores[2].start_process()
require_setup(
    wait_until(
        lambda: any(store.count_log_matches("sending the snapshot") for store in stores)
    ),
    "the node needed no snapshot",
)
assert wait_until(stores[2].is_ready), "the node does not catch up"
