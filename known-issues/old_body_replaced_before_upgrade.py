"""A single node serves a 0.1.0 multipart body that was replaced before the upgrade.

The object has no digest, and the node has no other copy.
Control: the current release writes the objects.
"""

import shutil

from support import nodes
from support.commands import LAUNCHER
from support.releases import build_release
from support.scenario import directory, require_setup

SIZE_BYTES = 100_000
store = nodes.Node("store", "store", "--directory", directory / "store")
store.launcher = build_release("0.1.0")
nodes.start_nodes([store])
client = store.create_s3_client()
for key in "ab":
    upload = {"Bucket": nodes.BUCKET, "Key": key}
    upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
    part = client.upload_part(**upload, PartNumber=1, Body=key.encode() * SIZE_BYTES)
    client.complete_multipart_upload(
        **upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]}
    )
store.kill_process()
paths = list(store.directory.glob(f"groups/0/bodies/*-{SIZE_BYTES}*"))
source = next(path for path in paths if path.read_bytes().startswith(b"a"))
targets = [path for path in paths if path.read_bytes().startswith(b"b")]
require_setup(targets, "the second object has no file")
for target in targets:
    shutil.copyfile(source, target)
store.launcher = LAUNCHER
nodes.start_nodes([store])
assert (
    nodes.get_s3_status(client.get_object, Key="b") != 200
    or client.get_object(Bucket=nodes.BUCKET, Key="b")["Body"].read(1) == b"b"
), "the read returned the bytes of another object"
