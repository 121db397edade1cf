# Fast commit

## Problem

Iceberg writes all manifests after the last task. For 250,000 files that takes 6.5 to 9.8 s. The floor of this protocol is three
sequential round trips, or 60 ms at 20 ms a request.

All figures are from a simulated store with 20 ms a request and 14 columns of statistics, on a 32-core machine that ran other work.
Each latency run is a new JVM with a 1 GB heap. Batches finish out of order, and the last batch of each slot finishes within 2 s.

## Commit latency (`bin/benchmark commit-latency`)

| Version, 250,000 batches, 6 cores | Runs, ms |
|---|---|
| Iceberg 1.12 overwrite | 9,225; 9,730; 9,765 |
| Iceberg 1.12 replace | 7,417; 7,966; 6,607, and beside the last row 6,585; 6,484; 7,965 |
| Range manifests, base read ahead, last HEAD overlapped, one rehearsal | 121; 116; 120 |
| Also: commit once the last fragment is in, rehearse at real size, encode in parallel | 78; 80; 89 |

Timestamps in the 120 ms version showed 24 to 35 ms before the commit started, 16 ms to build the candidate, 4 to 5 ms to list the
requests, and 67 ms of round trips. The first part was mostly the benchmark waiting for the previous fragment's HEAD, which the
coordinator does not do: the commit repeats pending checks. The three changes were not timed separately.

With the machine overloaded (load average 55 to 130) the final code took 85, 311 and 138 ms. With all 600 last batches in one burst, the
120 ms version took 259, 286 and 209 ms on 4 cores; that was not measured again.

At 2.5 million batches and 6,000 slots, one run of the 120 ms version took 196 ms, and the final code took 200 and 360 ms on the
overloaded machine. All fitted in 1 GB.

## Partitioned tables

Sorting by partition keeps a range unencoded until its last batch. That cost 671, 700 and 535 ms at 250,000 batches on 4 cores. Near the
end of a job, each range is now encoded once when it is 90% complete. Together with gzip level 1, that took 50,000 batches from 280 and
278 ms to 78 and 93 ms. At 250,000 batches on the overloaded machine it took 130, 338 and 226 ms.

## Recovery (`bin/benchmark recovery`, 6 cores, a warm JVM)

| Step | Runs, s |
|---|---|
| A successor recovers a half-finished job | 0.55; 0.33; 0.36 |
| A successor commits a fully staged job | 0.50; 0.48; 0.48 |
| Commit with no range records, in index order, 512 requests at once | 42.1; 43.6 |
| The same, 16 ranges interleaved, 1,024 requests at once | 14.1; 16.7; 16.5 |

The guess that this step is bound by latency was wrong: 500,000 requests need 19.6 s at 512 at once. In index order every thread waited
for the encoder of one range. Interleaving and the higher concurrency were changed together.

For a half-finished job, a listing of the records would take at least 125 pages and can be stale, and a stored high-water mark adds writes
and serves only the coordinator. Sampling four keys of each unrecorded range needs neither: the recovery sends 3,249 requests, where an
exact one reads 125,000 absent keys.

## On a saturated store (`bin/benchmark coordinator-scale`)

On 600 machines at 5,900 batches/s the commit took 595 and 823 ms. The benchmark had missed that, because its workers sent no requests.
They now share one queue of 24,000 requests/s with the coordinator. That gave 1,432 to 1,695 ms, and the new log line of the commit's
phases put all but about 90 ms before the commit had started. So the guesses of cold code, garbage collection and many open ranges were
wrong, at least in this model.

Store latency raised the prefetch depth, which raised the latency, up to 19,200 concurrent fetches. The 256 threads that check files got
their share of that queue, and 8,192 records or more waited for them when the last batch ended.

| Version, 250,000 batches, 600 slots, a loaded machine | Commit, ms | Heap, MB |
|---|---|---|
| Before | 1,695; 1,432; 1,465 | 277 to 317 |
| Prefetch of 1,024 batches for the cluster; dispatch pauses at 512 pending checks; 1,024 threads | 197; 302; 194 | 35 |
| Also: three threads encode the records before the checks start | 97; 90 | 26 |
| Also: a congestion window | 110 | 21 |

In the second row, 88% of all lock waits were for the monitor of one range. It is not fair, so the record that was added last had been
reported long before. The latency was counted from that report; from the third row on it is counted from the latest report, as
documented. Part of that row's gain is this correction.

With 6,000 slots the third version took 1,069 ms at 2.5 million batches: after each pause all slots refilled at once, and the commit
had 11,178 requests. Dispatch now resumes from the number of running batches, and adds 32 on each tick. That took 96 and 100 ms at
250,000 batches.

A limit of 512 (`a7517cf`) was too low: it is about what this store needs to stay busy, so the store idled in each pause. With
`--batches 90000 --workers 600` on 12 cores, three alternating runs took 21.0 to 21.2 s at 512, and 17.8 to 18.6 s at 1,024 with a
larger minimum window, with commits of 93 to 99 ms in both. The code before these changes took 20.5 s. At 1,024 on the loaded machine,
the commit took 111, 94 and 123 ms at 250,000 batches, and 124 ms in one run of 2.5 million batches and 6,000 slots, in 136 MB of heap.

## Recovery against release 0.1.0

Loaded runs suggested that both successor steps had slowed. On an otherwise idle machine of 8 cores, only the commit has, in a warm JVM.

| Step, s; a JVM's first run first | 0.1.0 | `af036309` |
|---|---|---|
| A successor recovers a half-finished job | 0.44; 0.30 | 0.98; 0.31; 0.32 |
| A successor commits a fully staged job | 0.35; 0.30 | 1.12; 0.84; 0.99 |

A successor now verifies each adopted manifest (rule 24), and checks its 250,000 files against a listing, because a range record may be days old.
That is 1,600 more requests and a pass over the manifests. It stays: without it, a commit could publish a missing file.
