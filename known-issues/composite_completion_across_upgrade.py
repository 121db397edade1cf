"""A completion with a composite checksum that 0.2.0 served gets 404 when it is repeated.

Neither the object nor the request has the parts' checksums, so this release cannot
confirm it.
Control: the current release serves both requests.
"""

import base64
import zlib

from support.commands import LAUNCHER
from support.nodes import BUCKET, create_stores, get_s3_status, start_nodes
from support.releases import build_release

store = create_stores(1)[0]
store.launcher = build_release("0.2.0")
start_nodes([store])
client = store.create_s3_client()
upload = {"Bucket": BUCKET, "Key": "key"}
upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
part = client.upload_part(**upload, PartNumber=1, Body=b"x", ChecksumAlgorithm="CRC32")
composite = zlib.crc32(base64.b64decode(part["ChecksumCRC32"])).to_bytes(4, "big")
request = {
    **upload,
    "MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]},
    "ChecksumCRC32": base64.b64encode(composite).decode() + "-1",
}
client.complete_multipart_upload(**request)
store.kill_process()
store.launcher = LAUNCHER
start_nodes([store])
status = get_s3_status(client.complete_multipart_upload, **request)
assert status == 200, f"the repeated completion gets {status}"
