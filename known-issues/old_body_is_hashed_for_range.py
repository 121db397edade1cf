"""A single node reads all of a 0.1.0 body without a CRC32C for its first range.

Only its digest can show that the file was not replaced before the upgrade.
Control: the current release writes the object.
"""

from pathlib import Path

from support.commands import LAUNCHER
from support.nodes import BUCKET, Node, put_object, start_nodes
from support.releases import build_release
from support.scenario import directory

SIZE_BYTES = 100 << 20
store = Node("store", "store", "--directory", directory / "store")
store.launcher = build_release("0.1.0")
start_nodes([store])
client = store.create_s3_client()
put_object(client, "key", bytes(SIZE_BYTES))
store.kill_process()
store.launcher = LAUNCHER
start_nodes([store])


def get_read_bytes() -> int:
    return int(Path(f"/proc/{store.process.pid}/io").read_text().split()[1])


initial_bytes = get_read_bytes()
client.get_object(Bucket=BUCKET, Key="key", Range="bytes=-8")["Body"].read()
read_bytes = get_read_bytes() - initial_bytes
assert read_bytes < SIZE_BYTES, f"a range of 8 bytes reads {read_bytes} bytes"
