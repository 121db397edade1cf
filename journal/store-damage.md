# Damage on one store node

## Problem

One fault on one node could erase a table while every command succeeded. A truncated RocksDB MANIFEST made 519 of 661
reads answer 404, because RocksDB takes a short MANIFEST for a crash. Another store's directory won the election and
overwrote both intact replicas. A replacement was ready with 12 of 1,500 bodies. Repair computed new checksums for bytes
that the network had changed.

## Snapshots

Each snapshot lists the size and CRC32C of its files. Checksums alone leave two holes: a snapshot of release 0.1.0 has
none, and a MANIFEST that is damaged in the working database would be copied and then checksummed. A checkpoint holds
exactly the live table files, so both are closed by opening it read-only and comparing its MANIFEST with its directory.

A table file keeps the checksum of the previous snapshot. Reading every file again would stop applies for a time that
grows with the database, and would accept damage that happened in between.

A replica with a damaged snapshot closes and is copied from its peers. Taking a new snapshot from the working database
would keep it available, but needs a lock against Ratis's updater and its snapshot installation, and does not help when a
hard-linked table file is damaged. It was not built.

## Store id

| Option | Why not |
|---|---|
| A `--store-id` option | Existing start commands lack it, and a re-created store would reuse it |
| A value in the Raft log | The foreign log has replaced the others before anyone reads it |
| A random id that any directory without one adopts | A foreign directory of release 0.1.0 would adopt it |

Node 0 creates the id when every node has reported that it has none. A directory that held data before gets a random
upgrade token, the identity lists all tokens, and such a directory joins only an identity that lists its own.

The id is the hash of a secret, which also authenticates peers. An empty replacement has only the variables that workers
have too, so a member calls the address in `--peers` and compares a challenge before it hands the secret over. A
mandatory new variable would have been simpler, but would have broken every start command.

## Failed fsync

Truncating the log to the last synced entry needs that position, which a killed process does not leave. Instead every
start writes the last two segments to new files. What is then read is on the disk, whatever the page cache held, and a
shorter log is a rollback that the recovery gate covers. Ratis ignores an error when it closes a segment, so the node
syncs its own descriptor of that segment before the next flush. No test injects the error; `DurabilityTest` checks the
order of the syncs and the rewrite, from the flight recorder's events.

## Full disks

A second, lower reserve for all small writes was rejected: small jobs would consume it too. The client marks the few
writes that precede deletes. Refusing part of a batch and sending the rest again was rejected as well, because a refusal
by a new leader does not prove that the old one applied nothing. After a refusal the two kinds of write get separate
batches.

## Paused and busy nodes

Vert.x closes a connection only after its pending bytes are sent, so each upload to a paused peer kept a connection and
its chunks. The node now closes the Netty channel below Vert.x.

The client could not tell a starved connection from a dead node, and sent 9 GB for 4.3. A longer timeout would delay
failover. A large transfer now continues while its endpoint answers anything, and a silent endpoint is probed. That also
ends the wait of 6 to 7.5 s for a node that died after receiving an upload.

## A body file in the wrong place

The wrong guess was that block checksums cover a body file. `DamageTest` restored one body over another of the same size, and the node
served it, because the file carried its own valid checksums. A new body's id now has a random mask that is XORed into each of them.
Bodies of release 0.1.0 have none.

## Membership

A second seed flipped a bit in `raft-meta.conf`, which has no checksum, and the replica never started again: it was no longer a
member of its own group. Membership is fixed, so the node now deletes that file at every start.
