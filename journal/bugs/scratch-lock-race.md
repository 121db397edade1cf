# A process deleted the scratch directory of another that was alive

**Found by** the developers (models): one of 1,777 plannings failed with `NoSuchFileException` on a machine with other processes.

**Symptom.** A planning, query or batch lost its scratch files, and failed.

**Cause.** A process reuses its directory's name. Another one opened the lock file, the owner released and unlinked it and created the next directory, and
the other then got the old file's lock and deleted the new directory.

**Fix.** Whoever unlinks a lock file writes a byte to it before releasing it, and only an empty lock file marks an abandoned directory.

**Test.** `ScratchLockTest`, which failed without the fix. Beside four cleaning processes, 32 of 478 directories were lost before, and none of 447 after.
A process of an earlier release can still delete one.
