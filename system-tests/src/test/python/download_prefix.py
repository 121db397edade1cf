"""Copies the objects below an S3 prefix to a local directory.

Usage: download_prefix.py BUCKET PREFIX OUTPUT_DIRECTORY
"""

import sys
from pathlib import Path

import boto3


def download_prefix(bucket: str, prefix: str, output_directory: Path) -> None:
    for summary in boto3.resource("s3").Bucket(bucket).objects.filter(Prefix=prefix):
        path = output_directory / summary.key
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(summary.get()["Body"].read())


if __name__ == "__main__":
    download_prefix(sys.argv[1], sys.argv[2], Path(sys.argv[3]))
