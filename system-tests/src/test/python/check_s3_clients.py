"""Checks unmodified boto3, pyarrow and Polars against a running store.

Usage: check_s3_clients.py HTTP_ENDPOINT HTTPS_ENDPOINT CA_FILE
"""

import io
import random
import sys

import boto3
import polars
import pyarrow
import pyarrow.fs
import pyarrow.parquet
from botocore.exceptions import ClientError


def check_boto3(endpoint: str, ca_file: str, bucket: str) -> None:
    """Over HTTPS, boto3 sends unsigned aws-chunked bodies with a checksum trailer."""
    client = boto3.client("s3", endpoint_url=endpoint, verify=ca_file)
    client.create_bucket(Bucket=bucket)
    key = "directory/a b+\u00e9"
    etag = client.put_object(Bucket=bucket, Key=key, Body=b"first", IfNoneMatch="*")[
        "ETag"
    ]
    client.put_object(Bucket=bucket, Key=key, Body=b"second", IfMatch=etag)
    try:
        client.put_object(Bucket=bucket, Key=key, Body=b"third", IfMatch=etag)
    except ClientError as error:
        assert error.response["Error"]["Code"] == "PreconditionFailed"
    assert client.get_object(Bucket=bucket, Key=key)["Body"].read() == b"second"

    content = random.Random(1).randbytes(17 << 20)
    client.upload_fileobj(io.BytesIO(content), bucket, "multipart")
    download = io.BytesIO()
    client.download_fileobj(bucket, "multipart", download)
    assert download.getvalue() == content

    for operation in ("list_objects", "list_objects_v2"):
        paginator = client.get_paginator(operation)
        pages = paginator.paginate(Bucket=bucket, PaginationConfig={"PageSize": 1})
        assert list(pages.search("Contents[].Key")) == [key, "multipart"]
    client.delete_objects(
        Bucket=bucket, Delete={"Objects": [{"Key": key}, {"Key": "multipart"}]}
    )
    assert client.list_objects_v2(Bucket=bucket)["KeyCount"] == 0


def check_dataframe_libraries(endpoint: str) -> None:
    """Each library reads the Parquet file that the other wrote."""
    table = pyarrow.table({"id": range(1_000_000)})
    filesystem = pyarrow.fs.S3FileSystem(endpoint_override=endpoint, region="us-east-1")
    options = {
        "aws_endpoint_url": endpoint,
        "aws_allow_http": "true",
        "aws_region": "us-east-1",
    }
    pyarrow.parquet.write_table(
        table, "warehouse/arrow/0.parquet", filesystem=filesystem
    )
    frame = polars.read_parquet(
        "s3://warehouse/arrow/*.parquet", storage_options=options
    )
    frame.write_parquet("s3://warehouse/polars/0.parquet", storage_options=options)
    assert pyarrow.parquet.read_table("warehouse/polars", filesystem=filesystem).equals(
        table
    )


def main() -> None:
    http_endpoint, https_endpoint, ca_file = sys.argv[1:]
    check_boto3(http_endpoint, ca_file, "boto3-http")
    check_boto3(https_endpoint, ca_file, "boto3-https")
    check_dataframe_libraries(http_endpoint)


if __name__ == "__main__":
    main()
