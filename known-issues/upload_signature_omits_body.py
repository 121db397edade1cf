"""Without TLS, the signature of an upload to the bundled store covers only its CRC32C.

Control: boto3 uploads, and signs the SHA-256 of the body.
"""

import socket

from support.commands import build_append, run_checked
from support.nodes import (
    build_store_environment,
    create_stores,
    put_object,
    start_nodes,
)
from support.proxy import PeerProxy
from support.scenario import IS_CONTROL, require_setup

traffic: list[bytes] = []


class RecordingProxy(PeerProxy):
    @staticmethod
    def copy_bytes(source: socket.socket, target: socket.socket) -> None:
        try:
            while content := source.recv(1 << 18):
                traffic.append(content)
                target.sendall(content)
        except OSError:
            return


store = start_nodes(create_stores(1))[0]
store.url = f"http://127.0.0.1:{RecordingProxy(store.port).port}"
if IS_CONTROL:
    put_object(store.create_s3_client(), "key", b"value")
else:
    run_checked(
        *build_append("s3://warehouse/table", 1),
        environment=build_store_environment(store.url),
    )
uploads = [content for content in traffic if content.startswith(b"PUT ")]
require_setup(uploads, "the proxy saw no upload")
assert not any(b"UNSIGNED-PAYLOAD" in upload for upload in uploads), (
    "an upload has an unsigned body"
)
