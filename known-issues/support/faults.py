"""Injects faults into one node: system calls that fail or block."""

import subprocess
from pathlib import Path

from support.commands import Environment
from support.nodes import Node
from support.scenario import directory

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


def inject_library(node: Node, source: str, variables: Environment) -> None:
    node.environment = {
        **node.environment,
        **variables,
        "LD_PRELOAD": str(compile_library(source)),
    }
