"""A leader refuses small writes while one follower is nearly full and the other is paused.

Control: the first follower has space.
"""

import signal

from support.nodes import create_stores, get_s3_status, put_object, start_nodes
from support.quota import MEBIBYTE, enable_quota, set_free_bytes
from support.scenario import IS_CONTROL, wait_until

stores = create_stores(3)
enable_quota(stores[2])
start_nodes(stores)
client = stores[0].create_s3_client(timeout_seconds=2)
put_object(client, "first", b"1")
set_free_bytes(stores[2], (16_000 if IS_CONTROL else 200) * MEBIBYTE)
stores[1].process.send_signal(signal.SIGSTOP)
is_refused = wait_until(
    lambda: get_s3_status(client.put_object, Key="second", Body=b"2") == 507, 20
)
assert not is_refused, "a write gets 507 although two members have space"
