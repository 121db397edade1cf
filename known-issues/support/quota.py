"""Limits the size of a store node's data directory, without a mount."""

import contextlib
import random
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from support.faults import inject_library
from support.nodes import Node, put_object

MEBIBYTE = 1 << 20
VALUE = random.Random(1).randbytes(65_000)
QUOTA_SOURCE = """
#include <dlfcn.h>
#include <errno.h>
#include <ftw.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/statvfs.h>
#include <time.h>
#include <unistd.h>
static __thread long used_bytes;
static long free_bytes, measured_tick;
static int add_size(const char *path, const struct stat *status, int type) {
  if (type == FTW_F && status->st_nlink > 0) used_bytes += status->st_size / status->st_nlink;
  return 0;
}
static long get_free_bytes(void) {
  struct timespec now;
  struct stat quota;
  clock_gettime(CLOCK_MONOTONIC, &now);
  long tick = now.tv_sec * 20 + now.tv_nsec / 50000000;
  if (tick != measured_tick) {
    measured_tick = tick;
    used_bytes = 0;
    if (stat(getenv("QUOTA_FILE"), &quota) != 0) free_bytes = 1L << 34;
    else if (ftw(getenv("QUOTA_DIRECTORY"), add_size, 8) == 0) free_bytes = quota.st_size - used_bytes;
  }
  return free_bytes > 0 ? free_bytes : 0;
}
static int is_limited(const char *path) {
  const char *directory = getenv("QUOTA_DIRECTORY");
  size_t length = strlen(directory);
  return strncmp(path, directory, length) == 0 && (path[length] == '/' || path[length] == 0);
}
static int is_full(int descriptor) {
  char link[64], path[4096] = {0};
  if (!getenv("QUOTA_FILE") || get_free_bytes() > 0) return 0;
  sprintf(link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && is_limited(path) && (errno = ENOSPC);
}
int statvfs64(const char *path, struct statvfs64 *result) {
  int status = ((int (*)(const char *, void *)) dlsym(RTLD_NEXT, "statvfs64"))(path, result);
  if (status == 0 && is_limited(path)) result->f_bavail = result->f_bfree = get_free_bytes() / result->f_frsize;
  return status;
}
int statvfs(const char *path, struct statvfs *result) { return statvfs64(path, (void *) result); }
ssize_t write(int descriptor, const void *data, size_t size) {
  return is_full(descriptor) ? -1 : ((ssize_t (*)(int, const void *, size_t)) dlsym(RTLD_NEXT, "write"))(descriptor, data, size);
}
ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) {
  return is_full(descriptor) ? -1 : ((ssize_t (*)(int, const void *, size_t, off64_t)) dlsym(RTLD_NEXT, "pwrite64"))(descriptor, data, size, offset);
}
ssize_t pwrite(int descriptor, const void *data, size_t size, off_t offset) { return pwrite64(descriptor, data, size, offset); }
"""


def get_quota_path(node: Node) -> Path:
    """The size of the file is the quota. Without it, 16 GiB are free."""
    return node.directory.with_suffix(".quota")


def enable_quota(node: Node) -> None:
    """Must precede the node's start."""
    variables = {
        "QUOTA_DIRECTORY": str(node.directory),
        "QUOTA_FILE": str(get_quota_path(node)),
    }
    inject_library(node, QUOTA_SOURCE, variables)


def measure_used_bytes(node: Node, pattern: str = "*") -> int:
    sizes_by_inode = {}
    for path in node.directory.rglob(pattern):
        with contextlib.suppress(FileNotFoundError):
            status = path.stat()
            sizes_by_inode[status.st_ino] = status.st_size
    return sum(sizes_by_inode.values())


def set_free_bytes(node: Node, free_bytes: int) -> None:
    temporary = get_quota_path(node).with_suffix(".partial")
    with temporary.open("wb") as file:
        file.truncate(measure_used_bytes(node) + free_bytes)
    temporary.replace(get_quota_path(node))


def put_small_objects(client: Any, keys: Iterable[str], thread_count: int = 8) -> None:
    """Store incompressible values that are part of their log entries."""
    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(lambda key: put_object(client, key, VALUE), keys))
