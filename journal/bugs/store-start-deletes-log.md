# One failed system call at a start erased a log or bodies

**Found by** an independent tester (a model).

**Symptom.** After one failed `opendir` or `stat`, a single node had no log, or had deleted 20 of 20 acknowledged bodies. After one failed `open` on each of three nodes, 22 of 180 keys
answered 404. A failed read of an intact body answered 410.

**Cause.** Ratis takes the null, 0 or false of `java.io.File` for a missing or empty file, and then formats the directory or deletes the open segment. Its policy `WARN_AND_RETURN`
takes any error for the end of the log. Its `deleteFully` left the working database in place, so the replay refused conditional writes and reported their live bodies as removed.

**Fix.** Every node verifies its log itself, keeps hard links to it until Ratis has loaded the last entry, and uses the policy `EXCEPTION`. `deleteTree` throws on an error, the database
needs a new directory, and a body is looked up again before it is deleted. Only `DamagedFileException` or a missing file answers 410, except for a single copy, which its reader recomputes.
The scan also removes segments that a failed purge left before a gap or that are damaged, if the snapshot covers them, and a start completes the installation of a snapshot that was interrupted between its two renames.

**Cost.** A start reads the log once more, and makes three more directory syncs.

**Tests.** `FailingCallsTest` fails each call of a start, an election, a log roll and a snapshot in turn. `TornLogTailTest`, `SnapshotStorageTest`, `BodyErrorsTest`.
