# Direct I/O for data files

[store-uploads.md](store-uploads.md) stopped at 4.4 CPU s/GB for a 36 MB PUT, and called the target lower than the roofline.
That roofline assumed buffered writes. Filling, syncing and freeing the page cache was 40% of a new profile.

## The terms again

A C program with 8 concurrent streams on 9 cores of a busy machine, in CPU s/GB, one run each:

| Step | Cost |
|---|---|
| File write and fsync, buffered | 0.52, 0.57 |
| With `O_DIRECT`, in writes of 512 KiB; 2 MiB; 4 MiB | 0.21; 0.11; 0.11 |
| The same from huge pages, 2 MiB; 4 MiB | 0.08; 0.05 |
| Buffered read, the first; the second | 1.26; 0.19 |
| Direct read of 2 MiB; into huge pages | 0.09; 0.05 |
| Socket write and read with BBR; with Reno | 0.56, 0.63; 0.41, 0.47 |
| BBR with an `SO_SNDBUF` of 256 KiB; with an `SO_RCVLOWAT` of 1 MiB | 0.37; 0.49 |

The earlier attempt failed on the buffered first read. A direct read avoids that cost, so no copy needs to be cached.

## Which bodies

An uncached GET cannot use `sendfile`, and ran at the disk's 3 GB/s instead of 10. That is wrong for inputs and intermediate
files, which are read at once, and right for data files, of which a nightly job writes 9 TB. Only the writer knows which is
which, so it sends a header. Other clients see no change, and no gain.

## Variants

Eight stores on an idle machine of 32 cores took turns on 8 cores, after 60 s of small requests and five rounds of 24 uploads.
The figures are the median and range of seven more rounds, in CPU s/GB. Most ranges overlap. The writing threads' own share is
steadier, so it has a column.

| Variant | PUT | Writing threads | GET | PUT, GB/s | Kept |
|---|---|---|---|---|---|
| Buffered, with epoll and an `SO_RCVLOWAT` of 1 MiB | 4.03 (3.72 to 4.47) | 1.54 | 0.46 | 0.69 | |
| Direct I/O | 2.79 (2.73 to 3.81) | 0.44 | 0.76 | 0.67 | Yes |
| And chunks in huge pages | 2.69 (2.56 to 3.37) | 0.34 | 0.73 | 0.72 | Yes |
| And chunks of 4 MiB; the base of the rows below | 2.60 (2.55 to 3.47) | 0.23 | 0.67 | 0.75 | Yes |
| Without `SO_RCVLOWAT` | 2.74 (2.51 to 3.81) | 0.23 | 0.66 | 0.61 | No |
| `TCP_NOTSENT_LOWAT` of 256 KiB and `SO_RCVLOWAT` of 512 KiB | 2.47 (2.28 to 3.00) | 0.22 | 0.73 | 0.81 | Yes; the former only between nodes |
| `-XX:CompileThresholdScaling=0.1` | 2.53 (2.19 to 3.09) | 0.20 | 0.62 | 0.63 | No |
| The same and `-XX:+UseTransparentHugePages` | 2.35 (2.12 to 3.12) | 0.21 | 0.63 | 0.75 | Huge pages only |

- Lower compile thresholds help only a young process, and raised the CPU of a node's start from 4.1 to 7.0 s. Huge pages for
  the JVM add 0.2 s and 60 MB to a start.
- Java cannot call `madvise`, so `HugePages` uses JNA. `GLIBC_TUNABLES` also worked, but it needs every launcher's help.
- Changing an open connection to Reno gained nothing on a busy machine (4.3 against 3.6). It was not tried on listening sockets:
  the congestion control of a real network is the operator's choice. A fixed `SO_SNDBUF` would limit a long link.
- Both CRC32C passes together are 3 to 4% of the profile, so they were not combined.

## Fewer event loops

With all of the above, a PUT cost 0.53 of four-node MinIO's CPU, and about 15% of it was wake-ups. One invocation each of
`bin/benchmark store --seconds 1 --jit-seconds 20 --runs 4`, in turn, on a nearly idle machine:

| Server cores | Variant | 36 MB PUT, CPU s/GB | 1 KB GET, CPU us; thousands a second |
|---|---|---|---|
| 8 | 8 loops in each node; two invocations | 2.60 to 2.85 | |
| 8 | The same with both watermarks at 2 MiB; with `SO_RCVLOWAT` at 1 MiB | 2.60 to 2.72; 2.57 to 3.06 | |
| 8 | 2 loops (kept) | 2.43 to 2.75 | 86 to 107; 52 to 63 |
| 8 | 1 loop | 2.29 to 2.48 | |
| 24 | 8 loops | 3.15 to 3.51 | 193 to 259; 36 to 57 |
| 24 | 2 loops | 2.62 to 2.96 | 95 to 113; 50 to 62 |

One loop is cheapest, but would limit all sockets and TLS of a node to one core. A node now has a loop for every four cores.

## A healthy replica was dropped

The first build repaired bodies during the load. A remote replica has socket buffers and a second window in front of its disk,
so on a saturated disk the local replica seems to lag, and it used up its 500 ms. An uncached upload now allows a further
second for each 32 MB, and a replica that is slower than that writes the rest of the file through the page cache.

## The reference job

`bin/benchmark reference` on the idle machine, three times alternately, with direct I/O in 4 MiB chunks of huge pages:

| Build | Timed runs, s | The stores' CPU, s | First runs, s |
|---|---|---|---|
| Before (`1f3f12d`) | 4.68 (4.14 to 5.15) | 11.8 (9.9 to 14.1) | 7.5, 7.2, 7.7 |
| After | 4.40 (4.06 to 11.61) | 8.7 (7.7 to 15.3) | 15.1, 14.1, 13.8 |

**Four runs of the new build stalled for 7 s, and the cause was not found.** All came soon after the upload of the inputs, which
writes 15 GB. In another series on the same kind of machine, `fcbc32a` stalled too (first runs of 8.1, 14.7 and 11.4 s, and a timed
run of 11.3 s) and a build with direct I/O once (12.8, 7.2 and 6.8 s), so the guess is the host's disk. On a third machine, three
runs of the benchmark and 2,364 uploads of random sizes had no stall.

## Separate machines

Store nodes of 2 cores and one client of 1 core for each, as in [store-scaling.md](store-scaling.md). MB/s in the last three runs of
`bin/benchmark deployed-store --threads 4 --size 36000000 --seconds 7 --cache POLICY`, with `b53ba66`, which has 2 MiB chunks:

| Nodes | PUT, `bypass` | PUT, `keep` | GET, `bypass` | GET, `keep` |
|---|---|---|---|---|
| 3 | 184; 185; 192 | 149; 176; 191 | 406; 445; 404 | 424; 422; 397 |
| 30 | 1,884; 1,891; 1,962 | 1,285; 1,410; 1,536 | 3,370; 3,463; 3,905 | 3,520; 3,599; 3,936 |

Three nodes of that build lost power together twice, under six streams of uncached uploads of random sizes. All 211 acknowledged
objects were intact. Also checked outside the suite: ramfs, which refuses `O_DIRECT`; tmpfs; an ext4 disk that filled during an
upload (507, and no file left); and abandoned downloads (no file left open).

## Beside the peers

`bin/benchmark store --seconds 3` with `afe617a` on the idle machine; the median and range of three runs, in CPU s/GB:

| Options | PUT | Four MinIO processes | Ratio | GET |
|---|---|---|---|---|
| Default | 2.71 (2.50 to 2.84) | 5.14 (4.95 to 5.64) | 0.53 | 0.65 (0.57 to 0.68) |
| `--jit-seconds 150` | 2.56 (2.47 to 3.24) | 5.36 (5.08 to 5.60) | 0.48 | 0.66 (0.59 to 0.75) |
| `--cache keep` | 3.87 (3.85 to 3.96) | | | 0.48 (0.45 to 0.51) |

**The default command misses the target of 0.5.** The longer warm-up meets it, but by less than the noise.

## What remains

`perf` on a busy machine, with all variants together:

| Part | Share of a PUT |
|---|---|
| Two socket writes and three reads; 26 points of it copy or zero memory | 50% |
| Java code on the event loops, Raft's included | 16% |
| Their wake-ups | 7% |
| File writes and their threads | 7% |
| Other Raft and maintenance threads | 8% |
| JIT compiler; checksums | 5%; 4% |

Three idle nodes use 0.11 to 0.16 cores for heartbeats and status requests, which is 0.2 s/GB at this disk's speed.

## Huge pages for chunks were removed

In the table above they lowered a store's CPU from 2.79 to 2.69, while runs of one build differ by more than 0.8. That does
not pay for JNA and hand-written `mmap` calls. The code is in e666e59. The removal was not measured again.
