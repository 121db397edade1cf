# Why the store's remaining known issues are open

**A second node restarts while one is down.** No safe fix exists. In one history, A and B acknowledge a write that C lacks, A stops, and B
restarts on a disk that was rolled back. In another, the write never happened and B merely restarts. B and C have the same disks and
memory in both, so any rule that serves in the second loses the write in the first. That C leads proves nothing: A and B may have
elected a successor unnoticed. `RecoveryTest.rolledBackNodeAndLaggingPeerRefuseUntilTheThirdNodeReturns` is the first history.

**A single node has a corrupt log or snapshot.** The damaged bytes may have changed any key, and have no other copy, so every answer could be
stale. Only segments that the snapshot covers are dispensable. Removing those was not tried.

**A follower's disk fills while both others have space.** Refusing writes would let one disk stop the group. A follower that refuses entries misses the
deletes too. To recover, it must delete its replica before it has received another, and so must a node whose snapshot does not fit. That was
not built: it would be the only code that erases intact acknowledged data. An operator can start the node on an empty directory.

**Deletes of some small objects free little.** A RocksDB compaction starts with level 0, whose files span the keys of both entries and values, so a
key range does not bound its output. `deleteFilesInRanges` needs no space, but ignores the snapshots of readers and can drop tombstones before the
values that they cover. Neither was tried. A fix needs inline values in separate, small files.

**The peer secret defaults to the S3 secret.** A replacement has only its variables and its address, so no node can tell it from another program
with both. A mandatory variable would stop every existing store at its upgrade.

**Only a CRC32C covers a body without TLS.** Signing its SHA-256 costs 0.8 s of CPU per GB on each side, and leaves responses and peer
messages open to the same party. It was not changed.
