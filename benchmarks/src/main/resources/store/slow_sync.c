/* Preloaded into a store node. Delays each sync by SYNC_DELAY_MILLIS, which the compiler defines. */
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
  usleep(1000 * SYNC_DELAY_MILLIS);
  return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  usleep(1000 * SYNC_DELAY_MILLIS);
  return syscall(SYS_fdatasync, descriptor);
}
