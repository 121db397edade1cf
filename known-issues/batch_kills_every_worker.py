"""A batch that exceeds its container's memory limit kills workers without limit.

One row builds strings of 2 GB, which --slot-memory does not stop. The script kills
and restarts a worker that has 1.5 GB, as a container runtime does. An attempt that is
lost with its worker is not counted as a failure. Control: the strings have 2 MB.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

from support.commands import Command
from support.nodes import Cluster, Node
from support.scenario import IS_CONTROL, directory
from support.tables import write_parquet

MEMORY_LIMIT_BYTES = 1_500_000_000
KILL_LIMIT = 6


def list_process_ids(node: Node) -> list[int]:
    paths = Path(f"/proc/{node.process.pid}/task").glob("*/children")
    children = " ".join(path.read_text() for path in paths)
    return [node.process.pid, *map(int, children.split())]


def read_resident_bytes(process_id: int) -> int:
    page_count = int(Path(f"/proc/{process_id}/statm").read_text().split()[1])
    return page_count * os.sysconf("SC_PAGE_SIZE")


length = 1_000_000 if IS_CONTROL else 1_000_000_000
events = write_parquet(directory / "events.parquet", f"SELECT {length} AS length")
cluster = Cluster(worker_count=2, heap_size="512m")
job = Command(
    "run",
    "--table",
    "s3://warehouse/result",
    "--input",
    f"events={events}",
    "--sql",
    "SELECT md5(replace(repeat('x', length // 10), 'x', repeat('y', 20))) AS digest FROM events",
    environment=cluster.environment,
)
kill_count = 0
while not job.has_exited() and kill_count < KILL_LIMIT:
    for worker in cluster.workers:
        with contextlib.suppress(OSError):
            process_ids = list_process_ids(worker)
            if sum(map(read_resident_bytes, process_ids)) > MEMORY_LIMIT_BYTES:
                for process_id in process_ids:
                    os.kill(process_id, signal.SIGKILL)
        if worker.has_exited():
            kill_count += 1
            worker.start_process()
    time.sleep(0.02)
assert job.has_exited(), f"the job still runs after {kill_count} killed workers"
