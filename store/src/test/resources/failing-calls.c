/*
 * A preloaded library that fails file system calls below $FAULT_DIRECTORY with EIO.
 *
 * access("fault SKIP COUNT") makes COUNT calls fail after the next SKIP calls. It succeeds if a call
 * has failed since the previous such access.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

extern long readlink(const char *path, char *target, size_t size);
static long skip_count, failure_count, call_count;

static int should_fail(const char *operation, const char *path) {
  const char *directory = getenv("FAULT_DIRECTORY");
  if (!failure_count || !path || strncmp(path, directory, strlen(directory))) return 0;
  long index = __sync_fetch_and_add(&call_count, 1);
  if (index < skip_count || index >= skip_count + failure_count) return 0;
  fprintf(stderr, "failed call %ld: %s %s\n", index, operation, path);
  errno = EIO;
  return 1;
}

static int should_fail_descriptor(const char *operation, int descriptor) {
  char link[40], path[4096] = "";
  if (!failure_count) return 0;
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && should_fail(operation, path);
}

/* Each function has at most four arguments, which fit in registers of the size of a long. */
#define WRAP(name, condition, failure) \
  long name(long first, long second, long third, long fourth) { \
    static long (*original)(long, long, long, long); \
    if (!original) original = dlsym(RTLD_NEXT, #name); \
    return condition ? failure : original(first, second, third, fourth); \
  }
#define WRAP_PATH(name) WRAP(name, should_fail(#name, (char *) first), -1)
#define WRAP_DESCRIPTOR(name) WRAP(name, should_fail_descriptor(#name, first), -1)

WRAP_PATH(open) WRAP_PATH(open64) WRAP_PATH(stat) WRAP_PATH(stat64) WRAP_PATH(lstat) WRAP_PATH(lstat64)
WRAP_PATH(link) WRAP_PATH(unlink) WRAP_PATH(mkdir) WRAP_PATH(rmdir)
WRAP(__xstat, should_fail("stat", (char *) second), -1)
WRAP(__xstat64, should_fail("stat", (char *) second), -1)
WRAP(__lxstat64, should_fail("lstat", (char *) second), -1)
WRAP(opendir, should_fail("opendir", (char *) first), 0)
WRAP_DESCRIPTOR(read) WRAP_DESCRIPTOR(pread) WRAP_DESCRIPTOR(pread64)
WRAP_DESCRIPTOR(write) WRAP_DESCRIPTOR(pwrite64) WRAP_DESCRIPTOR(ftruncate64)

int rename(const char *source, const char *target) {
  int (*original)(const char *, const char *) = dlsym(RTLD_NEXT, "rename");
  return should_fail("rename", source) ? -1 : original(source, target);
}

/* The test has no power loss, so a sync that does not fail is skipped. */
int fsync(int descriptor) { return -should_fail_descriptor("fsync", descriptor); }
int fdatasync(int descriptor) { return fsync(descriptor); }

int access(const char *path, int mode) {
  int (*original)(const char *, int) = dlsym(RTLD_NEXT, "access");
  int has_failed = failure_count && call_count > skip_count;
  if (sscanf(path, "fault %ld %ld", &skip_count, &failure_count) == 2) {
    call_count = 0;
    errno = ENOENT;
    return has_failed ? 0 : -1;
  }
  return should_fail("access", path) ? -1 : original(path, mode);
}
