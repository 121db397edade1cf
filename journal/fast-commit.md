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
