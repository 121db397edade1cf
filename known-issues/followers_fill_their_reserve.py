"""Small writes fill the followers' disks while the leader's has space.

Only the leader's reserve is checked. The full replicas close, and then neither reads
nor deletes succeed. Control: the disks are equal.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from support.faults import enter_mount_namespace, get_free_mebibytes, mount_small_disk
from support.nodes import create_stores, get_s3_status, start_nodes
from support.scenario import IS_CONTROL

enter_mount_namespace()
stores = create_stores(3)
for store, size_mebibytes in zip(
    stores, (290 if IS_CONTROL else 1200, 290, 290), strict=True
):
    mount_small_disk(store, size_mebibytes)
client = start_nodes(stores)[0].create_s3_client()


def write_records(writer_index: int) -> None:
    """Write until a follower is full, or no write has succeeded for 10 s."""
    written_at = time.monotonic()
    while time.monotonic() - written_at < 10 and get_free_mebibytes(stores[1]) >= 32:
        key = f"{writer_index}/{time.monotonic_ns()}"
        if get_s3_status(client.put_object, Key=key, Body=os.urandom(65_000)) == 200:
            written_at = time.monotonic()


with ThreadPoolExecutor(12) as executor:
    list(executor.map(write_records, range(12)))
free_mebibytes = get_free_mebibytes(stores[1])
assert free_mebibytes >= 64, f"a follower has only {free_mebibytes} MiB free"
