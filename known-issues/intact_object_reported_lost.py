"""A GET through a paused node reports an object as lost if it was uploaded again.

The new body has the same MD5 ETag, so the replacement is not noticed.
Control: the second upload has other bytes.
"""

import base64
import hashlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support.nodes import create_stores, get_s3_status, put_object, start_nodes
from support.scenario import IS_CONTROL, wait_until

KEYS = [f"data/{index}" for index in range(24)]

stores = start_nodes(create_stores(4))
writer, reader = stores[0].create_s3_client(), stores[3].create_s3_client(60)


def put_objects(content: bytes) -> None:
    digest = base64.b64encode(hashlib.md5(content).digest()).decode()
    for key in KEYS:
        put_object(writer, key, content, ContentMD5=digest)


content = os.urandom(100_000)
put_objects(content)
for _ in range(3):
    with ThreadPoolExecutor(len(KEYS)) as executor:
        list(
            executor.map(
                lambda key: get_s3_status(reader.head_object, Key=key), KEYS * 4
            )
        )
        # Pausing the leader first keeps the reads in progress until node 3 is paused.
        stores[0].process.send_signal(signal.SIGSTOP)
        responses = executor.map(
            lambda key: get_s3_status(reader.get_object, Key=key), KEYS
        )
        time.sleep(0.5)
        stores[3].process.send_signal(signal.SIGSTOP)
        stores[0].process.send_signal(signal.SIGCONT)
        time.sleep(0.5)
        put_objects(os.urandom(100_000) if IS_CONTROL else content)
        time.sleep(12)
        stores[3].process.send_signal(signal.SIGCONT)
        statuses = set(responses)
    assert 410 not in statuses, f"GETs of intact objects answered {statuses}"
    wait_until(lambda: all(store.is_ready() for store in stores), 20)
