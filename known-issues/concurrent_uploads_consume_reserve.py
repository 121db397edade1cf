"""Concurrent uploads use up a store's reserve, after which its replicas close.

Free space is checked when an upload starts, and nothing is reserved for it.
Control: the uploads run one at a time.
"""

import io
import os
import time
from concurrent.futures import ThreadPoolExecutor

from support.faults import enter_mount_namespace, get_free_mebibytes, mount_small_disk
from support.nodes import create_stores, get_s3_status, start_nodes
from support.scenario import IS_CONTROL

UPLOAD_COUNT = 150
CONTENT = os.urandom(3 << 20)


class SlowBody(io.BytesIO):
    """Takes 5 s to read."""

    def read(self, size: int | None = -1) -> bytes:
        if not IS_CONTROL:
            time.sleep(5 * max(size or 0, 0) / len(CONTENT))
        return super().read(size)


enter_mount_namespace()
stores = create_stores(3)
for store in stores:
    mount_small_disk(store, 330)
clients = [store.create_s3_client() for store in start_nodes(stores)]


def upload_object(index: int) -> int:
    """Return the least free space of a node after the upload, in MiB."""
    get_s3_status(
        clients[index % 3].put_object, Key=f"data/{index}", Body=SlowBody(CONTENT)
    )
    return min(map(get_free_mebibytes, stores))


with ThreadPoolExecutor(1 if IS_CONTROL else UPLOAD_COUNT) as executor:
    free_mebibytes = min(executor.map(upload_object, range(UPLOAD_COUNT)))
assert free_mebibytes >= 64, f"the uploads left {free_mebibytes} MiB of the reserve"
