"""A single store node with a corrupt log entry serves no key, not even a later one.

The entry may have changed any key, and no other copy of it exists.
Control: the log is intact.
"""

from support.nodes import create_stores, get_s3_status, put_object, start_nodes
from support.scenario import IS_CONTROL, require_setup, wait_until

store = start_nodes(create_stores(1))[0]
client = store.create_s3_client(timeout_seconds=5)
put_object(client, "first", b"first value")
put_object(client, "second", b"second value")
store.kill_process()
segment = next(store.directory.rglob("log_inprogress_*"))
content = segment.read_bytes()
require_setup(b"first value" in content, "the segment lacks the first value")
if not IS_CONTROL:
    segment.write_bytes(content.replace(b"first value", b"first valuf"))
store.start_process()
require_setup(
    wait_until(lambda: store.send_request("GET", "/_admin/health")[0]),
    "the node did not start",
)
assert wait_until(lambda: get_s3_status(client.get_object, Key="second") == 200, 10), (
    "an intact key stays unavailable"
)
