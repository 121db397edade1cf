"""On an almost full disk, a delete that is batched with an If-Match write gets 507.

Control: there is no concurrent writer.
"""

import collections
import threading

from support.faults import enter_mount_namespace, get_free_mebibytes, mount_small_disk
from support.nodes import BUCKET, create_stores, get_s3_status, start_nodes
from support.scenario import IS_CONTROL

enter_mount_namespace()
store = create_stores(1)[0]
mount_small_disk(store, 300)
client = start_nodes([store])[0].create_s3_client()
etag = client.put_object(Bucket=BUCKET, Key="lease", Body=b"0")["ETag"]
(store.directory / "other-data").write_bytes(
    bytes((get_free_mebibytes(store) - 50) << 20)
)


def renew_lease() -> None:
    while True:
        get_s3_status(client.put_object, Key="lease", Body=b"0", IfMatch=etag)


for _ in range(0 if IS_CONTROL else 4):
    threading.Thread(target=renew_lease, daemon=True).start()
keys = {
    "Objects": [{"Key": f"orphans/{index}"} for index in range(1000)],
    "Quiet": True,
}
statuses = collections.Counter(
    get_s3_status(client.delete_objects, Delete=keys) for _ in range(60)
)
assert 507 not in statuses, f"deletes were refused: {statuses}"
