"""DeleteBucket and a PUT into that bucket both succeed if the PUT's node is paused.

The bucket is checked before the commit, not in it. Control: no node is paused.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support.nodes import Node, create_stores, get_s3_status, put_object, start_nodes
from support.scenario import IS_CONTROL, wait_until


def send_signal(nodes: list[Node], number: int) -> None:
    for node in [] if IS_CONTROL else nodes:
        node.process.send_signal(number)


stores = start_nodes(create_stores(3))
clients = [store.create_s3_client() for store in stores]
with ThreadPoolExecutor(1) as executor:
    for index in range(4):
        bucket = f"exports-{index}"
        get_s3_status(clients[0].create_bucket, Bucket=bucket)
        put_object(clients[0], "warm-up", os.urandom(200_000))
        get_s3_status(clients[0].head_bucket, Bucket=bucket)
        send_signal(stores[1:], signal.SIGSTOP)
        put = executor.submit(
            get_s3_status,
            clients[0].put_object,
            Bucket=bucket,
            Key="key",
            Body=os.urandom(200_000),
        )
        time.sleep(0.3)
        send_signal(stores[:1], signal.SIGSTOP)
        send_signal(stores[1:], signal.SIGCONT)
        delete_status = get_s3_status(clients[1].delete_bucket, Bucket=bucket)
        send_signal(stores[:1], signal.SIGCONT)
        assert (put.result(), delete_status) != (200, 204), "both succeeded"
        wait_until(lambda: all(store.is_ready() for store in stores), 20)
