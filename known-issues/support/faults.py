"""Injects faults into one node: small disks, and system calls that fail or block."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from support.commands import Environment
from support.nodes import Node
from support.scenario import directory, require_setup, resources, wait_until

THREAD_LIMIT_SOURCE = """
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
int pthread_create(void *thread, const void *attributes, void *(*start)(void *), void *argument) {
  struct stat limit, tasks;
  if (stat(getenv("THREAD_LIMIT_FILE"), &limit) == 0 && stat("/proc/self/task", &tasks) == 0 && tasks.st_nlink - 2 >= limit.st_size) return EAGAIN;
  return ((int (*)(void *, const void *, void *(*)(void *), void *)) dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, start, argument);
}
"""
THREAD_LIMIT_PATH = directory / "thread-limit"


def compile_library(source: str) -> Path:
    path = directory / "fault.so"
    subprocess.run(
        ["gcc", "-shared", "-fPIC", "-D_GNU_SOURCE", "-xc", "-", "-o", path, "-ldl"],
        input=source,
        text=True,
        check=True,
    )
    return path


def set_thread_limit(thread_limit: int) -> None:
    """The size of the file is the limit."""
    THREAD_LIMIT_PATH.write_bytes(bytes(thread_limit))


def restart_with_thread_limit(coordinator: Node) -> None:
    """Make thread creation fail above set_thread_limit's value, as a container's pids limit does."""
    coordinator.kill_process()
    inject_library(
        coordinator, THREAD_LIMIT_SOURCE, {"THREAD_LIMIT_FILE": str(THREAD_LIMIT_PATH)}
    )
    coordinator.start_process()
    require_setup(
        wait_until(
            lambda: '"active"' in coordinator.send_request("GET", "/_admin/health")[1]
        ),
        "the coordinator is not active",
    )


def mount_small_disk(node: Node, size_mebibytes: int) -> None:
    """Make the node's directory a tmpfs. Call enter_mount_namespace first."""
    node.directory.mkdir()
    subprocess.run(
        [
            "mount",
            "-t",
            "tmpfs",
            "-o",
            f"size={size_mebibytes}m",
            "tmpfs",
            node.directory,
        ],
        check=True,
    )
    resources.callback(lambda: subprocess.call(["umount", "--lazy", node.directory]))


def enter_mount_namespace() -> None:
    """Run the script again in a private mount namespace, whose mounts end with it."""
    if "HAS_MOUNT_NAMESPACE" not in os.environ:
        resources.close()
        options = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
        os.execvpe(
            "unshare",
            ["unshare", *options, sys.executable, "-u", *sys.argv],
            {**os.environ, "HAS_MOUNT_NAMESPACE": "1"},
        )


def get_free_mebibytes(node: Node) -> int:
    return shutil.disk_usage(node.directory).free >> 20


def inject_library(node: Node, source: str, variables: Environment) -> None:
    node.environment = {
        **node.environment,
        **variables,
        "LD_PRELOAD": str(compile_library(source)),
    }
