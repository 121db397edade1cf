"""Uploads queue without a bound on a node whose disk stalls, until it answers nothing.

The small heap only shortens this. Control: the disk does not stall.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from support.faults import inject_library
from support.nodes import create_stores, get_s3_status, start_nodes
from support.scenario import IS_CONTROL, directory

STALL_SOURCE = """
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
static int call_after_stall(const char *name, int descriptor) {
  while (access(getenv("STALL_FILE"), F_OK) == 0) usleep(50000);
  return ((int (*)(int)) dlsym(RTLD_NEXT, name))(descriptor);
}
int fsync(int descriptor) { return call_after_stall("fsync", descriptor); }
int fdatasync(int descriptor) { return call_after_stall("fdatasync", descriptor); }
"""


def upload_objects(client: Any, upload_count: int, content: bytes) -> set[int]:
    with ThreadPoolExecutor(16) as executor:
        return set(
            executor.map(
                lambda index: get_s3_status(
                    client.put_object, Key=f"{index % 50}", Body=content
                ),
                range(upload_count),
            )
        )


stores = create_stores(3)
stall_file = directory / "stall"
stores[2].heap_size = "256m"
inject_library(stores[2], STALL_SOURCE, {"STALL_FILE": str(stall_file)})
start_nodes(stores)
if not IS_CONTROL:
    stall_file.touch()
upload_objects(stores[0].create_s3_client(), 700, os.urandom(100_000))
statuses = upload_objects(
    stores[2].create_s3_client(timeout_seconds=10), 16, os.urandom(1_000_000)
)
assert statuses <= {200, 503}, f"the stalled node does not answer properly: {statuses}"
