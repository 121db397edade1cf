"""A store that small objects have filled refuses writes after all are deleted.

Only a snapshot frees inline values, and none starts without further writes.
Control: the objects exceed 64 KiB, so each has a body file.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from support.faults import enter_mount_namespace, mount_small_disk
from support.nodes import BUCKET, create_stores, get_s3_status, start_nodes
from support.scenario import IS_CONTROL, require_setup, wait_until

enter_mount_namespace()
stores = create_stores(3)
for store in stores:
    mount_small_disk(store, 330)
client = start_nodes(stores)[0].create_s3_client()


def write_until_full(writer_index: int) -> None:
    for index in range(10_000):
        content = os.urandom(70_000 if IS_CONTROL else 60_000)
        if (
            get_s3_status(
                client.put_object, Key=f"{writer_index}/{index}", Body=content
            )
            == 507
        ):
            return


def delete_page() -> bool:
    """Return whether the store was empty."""
    items = client.list_objects_v2(Bucket=BUCKET).get("Contents", [])
    if items:
        get_s3_status(
            client.delete_objects,
            Delete={"Objects": [{"Key": item["Key"]} for item in items]},
        )
    return not items


def accepts_writes() -> bool:
    return all(
        get_s3_status(client.put_object, Key=f"new/{index}", Body=b"x") == 200
        for index in range(12)
    )


with ThreadPoolExecutor(8) as executor:
    list(executor.map(write_until_full, range(8)))
require_setup(wait_until(delete_page), "objects remain")
assert wait_until(accepts_writes, 40), "the empty store refuses writes"
