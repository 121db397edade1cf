# A full store purged log entries that a stopped node needed

Found by an independent tester (a model) of the store. A node of a full store that missed 1,300 deletes needed a whole
snapshot, which did not fit on its disk.

**Cause.** To free deleted small objects, a full node took a snapshot every 2 s, and Ratis then kept only 1,024 entries.

**Fix.** These snapshots wait until every peer responds and is current. While a member is down, only the regular snapshot,
every 64 MiB of log, frees that space. A node that misses a regular snapshot can still need space for a whole one.

**Test.** `SpaceReclaimerTest`.

**Still open: `full_store_frees_few_small_objects`.** A compaction needs space for all remaining values, because the snapshot links the old files. Compacting one key range at a time was considered, and not built:
the deletes are in a level-0 file that spans all keys, so RocksDB rewrites the whole base level with it. One compaction at a time for each node would only triple the limit.
