# A table on NFS with default options was not refused

Found by the project; it was a known issue. Such a mount can return a replaced pointer, or apply a write after its lock was
released.

**Cause.** The options were only documented.

**Fix.** Jobs, `gc`, `expire`, `rollback` and `tag` read `/proc/self/mounts`, and name the missing options. Reads and `copy` work
on any mount.

**Test.** `MountCheckerTest`, on mount lines. No NFS server was available, and a client cannot see whether the export is `sync`.
