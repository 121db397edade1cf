"""With STAGEWRITE_S3_CHECKSUM=md5, bulk deletes still send a checksum header.

A store that refuses those therefore fails gc, expire and drop. Control: no drop runs.
"""

import contextlib
import re
import socket

from support.commands import build_append, run_checked
from support.nodes import create_stores, start_nodes
from support.proxy import PeerProxy
from support.scenario import IS_CONTROL

store = start_nodes(create_stores(1))[0]
headers: list[bytes] = []


class RecordingProxy(PeerProxy):
    @staticmethod
    def copy_bytes(source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while content := source.recv(1 << 18):
                if re.match(rb"POST \S*\?delete", content):
                    headers.extend(re.findall(rb"(?im)^x-amz-checksum-\w+", content))
                target.sendall(content)


proxy = RecordingProxy(store.port)
environment = {
    "AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.port}",
    "STAGEWRITE_S3_CHECKSUM": "md5",
}
run_checked(*build_append("s3://warehouse/invoices", 1), environment=environment)
headers.clear()
if not IS_CONTROL:
    run_checked(
        "drop", "--yes", "--table", "s3://warehouse/invoices", environment=environment
    )
assert not headers, f"a bulk delete has {headers}"
