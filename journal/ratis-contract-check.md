# The store against the sources of Ratis and RocksDB

An independent check, by a model that had not written the store, of `raft`, `replication` and `state` against the sources of Ratis 3.3.1.
Of RocksDB, only the JNI helper of `multiGet` was read, in a copy of unknown version; its finding was then reproduced on 11.8.1.
"Reproduced" means that the named test or experiment fails on b5cd36b.

## Faults

| # | What the library does | Effect | Fix | Evidence |
|---|---|---|---|---|
| 1 | `multiGetAsList` returns null for a key whose read had an I/O error. | **404 for a stored key.** | `get` under a snapshot, which throws. The replica then reopens and another one answers. | Reproduced: with `EIO` injected into one node's reads of table files, 179 of 300 HEADs said "missing"; now 0. `GroupStateTest` truncates a table file, and fails with `multiGetAsList`. |
| 2 | Ratis commits any bytes. | One undecodable batch stopped its group on every node, for ever. | The leader validates a batch first. | Reproduced with a request of one byte. |
| 3 | No directory is synced, after a new segment either. | A file system may lose a segment of acknowledged entries at a power loss. | `SegmentDirectorySync` | From reading. |
| 4 | At a start, every loaded entry counts as flushed. | Entries that a killed process had written but not synced were acknowledged without an fsync. | The log is synced before it is opened. | From reading. |
| 5 | A leader that steps down waits up to 5 s for its appenders while it holds the division's lock, which `LogAppender.onFollowerTerm` takes. | The replica answers nothing for 5 s. | The appender does not take the lock. | Reproduced: a write took 6.2 s, and the log had the timeout. |
| 6 | If a candidate cannot save its term, its election thread ends and it stays a candidate with no timer. | After a full disk a group had no leader until a restart. | After 4 s a candidate becomes a follower. | Reproduced: `electsLeaderOnceVotesCanBeSavedAgain`. |
| 7 | If the updater thread gets an exception while `close` joins it, it spins. It writes a file at every new term. | The replica never reopens. | `RatisInternals.closeDivision` | Reproduced: `RaftMemberTest`. |
| 8 | An open segment that ends before the snapshot is kept at a start. | After a crash just after a snapshot arrived, the replica never became ready. | It is replaced from its peers. | Reproduced: `acceptsEntriesAfterCrashBetweenReceivingSnapshotAndDeletingLog`. |
| 9 | A candidate answers a better candidate only after its own election has ended, which waits for a paused voter. | Up to one further election timeout, repeatedly. | A vote request ends with its candidacy. | From reading. |
| 10 | Followers keep a leader whose heartbeats arrive. | A leader that accepts no connections made its groups unavailable to all other nodes. | Such a leader counts as silent. | Reproduced: `replacesLeaderThatAcceptsNoCalls`. |
| 11 | A snapshot chunk is checked by its index, not by its transfer. | A delayed chunk could publish an incomplete snapshot. | `SnapshotStorage.acceptChunk` | From reading. |
| 12 | A received snapshot is published while a local one is being taken. | Cleanup could delete the received one. | Only older snapshots are deleted. | From reading. |
| 13 | A failed publication leaves the state machine paused. | Every later transfer fails. | The replica reopens. | From reading. |
| 14 | A request with no previous entry lets the follower commit one entry more than it holds. | A stale entry at the start of a log could be applied. | Such a request commits nothing. | From reading. |
| 15 | A log that fails to open leaks a thread and an 8 MiB direct buffer. | A node with a corrupt log leaked that every second. | The delay doubles, up to an hour. | From reading. |

The store itself had one more: a replica that failed to open on a full disk was set aside as corrupt if space was freed a moment later.
That now takes two failures with free space before and after each.

Fault 7 and `ElectionTrigger` call Ratis by reflection. Interrupting the closing thread instead leaves the updater spinning on a core.
Tests cover both calls, so an upgrade that renames the methods fails the build.

## Checked and sound

- **Commit.** With the default flush options the flush index advances after `fdatasync`, and a commit never passes the local flush index.
- **Votes.** A vote's rename is not synced, but a restarted replica takes its term from both peers and spends that term's vote.
- **Reads.** Neither leases nor the read index of Ratis are used. A leader is ready only once its first entry is applied, and its role
  changes before its term does.
- **Retries.** Every attempt has a new call id, so the retry cache never answers. Sessions deduplicate.
- **Purge.** It follows the snapshot, which is synced first.
- **Sizes.** A batch stays below 3 MiB, against an entry limit of 4 MiB.

Left as it is: a received snapshot does not remove a conflicting part of a log that extends beyond it. That needs an uncommitted tail
longer than the 1,024 entries that a leader retains, and a node has one batch in progress for each group.

## Full disks

Three processes ran with a preloaded library that fails their writes with `ENOSPC`, under a load of 60 KB objects. Each round filled one
to three disks, up to 1.2 s apart, for 1 to 5 s.

| Build | Result |
|---|---|
| b5cd36b | Unready for good in round 11. Thread dumps showed fault 6 on all three replicas of a group, not fault 7, which had been the suspect. |
| 609fc2a | Ready 1.7 to 5.6 s after each of 16 rounds. All 3,241 acknowledged objects were read back. |
