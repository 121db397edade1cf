# Manifest size

## Problem

Small manifests cost dashboards requests in scan planning. Large ranges cost a successor more fragment records to read, and a partitioned
job more entries to buffer.

## Measurements

`bin/benchmark scan-planning --batches 30000`, on a machine that ran other work. Iceberg Java had 20 ms a request; its first, cold round is
left out. pyiceberg planned the tables from `--export` on a local disk, with its manifest cache cleared.

| Entries in a manifest | Requests | Iceberg Java, ms | pyiceberg, s |
|---|---|---|---|
| 250 | 123 | 302; 338; 268 | 4.80; 4.11; 3.94 |
| 1,000 | 33 | 217; 294; 295 | 4.14; 4.28; 3.90 |
| 5,000 | 9 | 275; 216; 206 | 3.66; 3.52; 3.38 |

Planning time follows the number of entries, and hardly the number of manifests. Five times larger manifests gain 10 to 20%, and would
make a successor read five times as many records. Ranges stay at 1,000 batches, and a manifest ends at 5,000 entries. The comparison was
not repeated at 250,000 files.

## Partitions

A range's files are sorted by partition, and a manifest ends at the first partition boundary after 250 entries. The worst case is one
file a batch in a random one of 30 partitions. At 250,000 files, in one run, a scan of one partition sent 254 requests and took 0.72 s; a
full scan sent 1,005 and took 2.24 s. Sorting across ranges would prune better, but would leave all manifests to the commit.

## Compression

Iceberg's default is gzip level 9. Level 1 made the manifests of 10,000 files 10% larger (3.23 MB against 2.94 MB). The CPU time of a
partitioned job of 50,000 batches fell from 34.2 and 32.3 s to 29.3 and 30.1 s, measured together with the early encoding of
[fast-commit.md](fast-commit.md). Level 1 is used, because encoding is serial within a range and partly on the commit path.

## Merging

After 2,000 appends, metadata took 1.5 GB and pyiceberg planned in 3 s. A commit now merges a run of manifests of fewer than 250 files
once there are eight: 12 manifests, and 217 ms against 179 ms for the same files from one job. Only adjacent manifests merge, because their
order is the table's input order. Iceberg's own policy, bins of 8 MB, would rewrite thousands of entries inside a small commit; it was not built.

Most of the 1.5 GB was metadata files, not manifests. A job's cleanup now deletes those that left the log of 100, and finds them
through the pointer records, without a listing. Both changes together leave 188 MB; they were not measured separately.
