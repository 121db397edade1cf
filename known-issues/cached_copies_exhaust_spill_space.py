"""A worker's cached copies of replicated exchange objects take its spill space.

Control: the worker has --exchange replicated.
"""

from support.commands import run_command
from support.faults import inject_library
from support.nodes import Cluster, Node, start_nodes
from support.quota import MEBIBYTE, QUOTA_SOURCE, enable_quota, set_free_bytes
from support.scenario import IS_CONTROL, directory
from support.tables import write_parquet

ROW_COUNT = 40_000
DISK_BYTES = 450 * MEBIBYTE

for index in range(100):
    write_parquet(
        directory / f"events/{index}.parquet",
        "SELECT range AS id, if(range % 4 = 0, NULL, range % 50000) AS customer,"
        " unhex(sha256(range || 'a') || sha256(range || 'b') || sha256(range || 'c'))"
        f" AS token FROM range({index * ROW_COUNT}, {(index + 1) * ROW_COUNT})",
    )
cluster = Cluster(worker_count=0)
worker = Node(
    *("worker", "worker", "--slots", 2, "--slot-memory", "100MB"),
    *("--directory", directory / "worker"),
    *("--exchange", "replicated" if IS_CONTROL else "workers"),
    heap_size="1g",
)
worker.environment = cluster.environment
worker.directory.mkdir()
enable_quota(worker)
# The reserve for spilling is a share of the disk's total size.
inject_library(
    worker,
    QUOTA_SOURCE.replace(
        "result->f_bavail =",
        f"result->f_blocks = {DISK_BYTES} / result->f_frsize, result->f_bavail =",
    ),
    {},
)
set_free_bytes(worker, DISK_BYTES)
start_nodes([worker])
outcome = run_command(
    *("run", "--table", "s3://warehouse/result", "--batch-size", "2MB"),
    *("--input", f"events={directory}/events", "--sql"),
    "SELECT id, hash(lag(token) OVER (PARTITION BY customer ORDER BY id)) AS digest"
    " FROM events",
    environment=cluster.environment,
)
assert outcome.exit_code == 0, f"the job failed: {outcome.error!r}"
