# The CPU of a large upload

A 36 MB PUT cost 6.4 CPU s/GB over three replicas, against 3.25 for MinIO as one process. The target is half of the
faster peer's, 1.6. **It is missed, and on these machines it is below the roofline.**
[store-direct-io.md](store-direct-io.md) later lowered that roofline.

## Roofline

Three copies need three socket reads, two socket writes and three file writes. A C program measured each alone, in
CPU s/GB, with 16 files of 36 MiB, one run on each of two AMD EPYC virtual machines (ext4, loopback TCP with BBR):

| Step | Idle machine of 8 cores | Busy machine of 32 cores |
|---|---|---|
| Socket read | 0.15 | 0.19 |
| Socket write | 0.42 | 0.50 |
| `sendfile` from the page cache, and the read that receives it | 0.49 and 0.22 | 0.64 and 0.29 |
| File write and fsync | 0.38 | 0.48 |
| The same over an existing, cached file | 0.19 | 0.19 |
| The same with `O_DIRECT`, in writes of 2 MiB | 0.06 | 0.16 |
| First read of a file that is not cached; a later read | 0.95; 0.07 | 1.25; 0.10 |
| **Three replicas, without checksums or any user code** | **2.4** | **3.0** |
| The same with `O_DIRECT` for two copies; for all three | 1.8; 1.5 | 2.4; 2.1 |

One MinIO process reads the socket once and writes two bytes for each byte. `bin/benchmark store` now also runs
MinIO as four processes, which is the deployment that survives the loss of a machine.

## Variants

Each group of rows ran alternately on one idle machine of 8 cores that also ran the client: 20 rounds of 24 uploads on fresh stores,
with default JVM options. The figures are the median and range of the last 8 rounds. The same variant gave 5.2, 6.2 and
6.9 on three machines, and two stores with nearly the same write path differed by 1.0, so only larger differences within a group count.

| Group | Variant | PUT, CPU s/GB |
|---|---|---|
| 1 | Before | 8.5 (7.7 to 10.1) |
| 1 | A Netty handler copies socket reads into chunks of 1 MiB, before Vert.x can copy them to the heap | 6.6 (6.0 to 9.1) |
| 1 | The socket is read straight into the chunk (kept; the base of all later rows) | 6.2 (5.5 to 6.7) |
| 1 | File writes of 32 KiB instead of 128 | 6.9 (6.2 to 8.2) |
| 2 | Base | 5.2 (4.4 to 6.3) |
| 2 | Netty's epoll transport, with the copy into the chunk | 5.0 (4.5 to 6.8) |
| 2 | The same with `SO_RCVLOWAT` of 512 KiB | 5.5 (4.7 to 6.9) |
| 2 | The JVM options of `JvmOptions.STORE` (kept) | 4.6 (4.0 to 5.3) |
| 3 | Base | 6.9 (5.7 to 9.1) |
| 3 | `O_DIRECT` for two copies | 5.2 (4.8 to 6.1) |
| 3 | The same, with all requests sent to the leader | 6.2 (5.3 to 7.6) |
| 3 | The same, with chunks of 4 MiB | 4.2 (4.1 to 5.4) |

- Vert.x has no option that avoids its heap copy, so `ChunkReceiver` is this project's code. Chunks have 2 MiB while
  an eighth of the memory, and at most 128 MiB, suffices, and 512 KiB beyond that. Three nodes with heaps of 384 MB served 150
  concurrent uploads correctly, after five such clients had been killed and while one node paused.
- A paused request also stops the reading of its socket. Vert.x would otherwise queue 16 more chunks for it.
- epoll and `SO_RCVLOWAT` were meant to save wake-ups. They gained nothing.
- `sendfile` to the replicas costs more than a write on loopback, so it was not built.
- `fallocate` saves 0.10 s/GB for each copy (0.31 to 0.33 against 0.38 to 0.43, five runs in C), but Java 17 cannot call
  it without a native library. Setting the length first gains nothing.
- Reusing deleted files would halve the file writes of this benchmark, which deletes as fast as it writes. A nightly job
  writes 9 TB before anything is deleted, so it was not built.
- The receiving node still makes two CRC32C passes, one for the request and one for the blocks. All of the JVM's
  checksum and copy routines together were 6% of the profile before the change, reads included.

## Direct I/O on the followers

It is the largest remaining gain, but a read of an uncached copy costs more than the write saved: in group 3, GET rose
from 0.67 to 0.99 CPU s/GB. Sending every read to the leader, which keeps its copy in the page cache, brought that back
to 0.71. "Cache a new body only on the leader of its group" (`e93412b`) is that design.

It was removed. It gives up spreading reads and uploads over the replicas, with which the scaling target was met by a
small margin ([store-scaling.md](store-scaling.md)), it uploaded a third more slowly (below), and it still misses this
target. Its effect on scaling was not measured.

## Beside MinIO

```sh
bin/benchmark store --stores stagewrite,minio,minio_cluster --minio-host ADDRESS --seconds 2 --jit-seconds 40
```

The servers had 8 cores of a machine whose other cores were overloaded. The stores alternate within a row; the rows ran
one after another, the kept build first. Figures are CPU s/GB for three runs.

| Build | PUT | MinIO, one process | MinIO, four | GET | The better MinIO's GET | PUT, MB/s |
|---|---|---|---|---|---|---|
| Before (`fac8b22`) | 5.76, 6.20, 7.72 | 4.42, 4.22, 4.46 | 6.08, 6.19, 7.35 | 0.51, 0.56, 0.47 | 1.53, 1.67, 1.63 | 565 to 667 |
| Chunks (`7cdbccb`, kept) | 4.84, 4.14, 4.09 | 4.69, 4.36, 4.09 | 6.60, 6.24, 5.16 | 0.55, 0.49, 0.46 | 1.64, 1.48, 1.38 | 835 to 943 |
| Direct I/O (`e93412b`) | 3.81, 3.96, 3.50 | 3.78, 4.87, 4.70 | 6.90, 6.71, 6.93 | 0.51, 0.54, 0.51 | 1.39, 1.71, 1.73 | 515 to 574 |

By the medians, a PUT costs 0.95 of one MinIO process and 0.66 of four; a GET costs 0.33 of the better one.

## What remains

`perf` on the base variant, over three rounds of uploads and four times as many reads, with pauses between the rounds:

| Part | Share of the stores' CPU |
|---|---|
| File writes and fsync | 27%; 15 points of it zero new pages, which the virtual machine probably first gets from its host |
| JIT compiler, still after 20 rounds | 16% |
| Socket reads and writes | 12% |
| `sendfile` and `pread` of the GETs | 15% |
| The rest of the kernel: wake-ups, interrupts, deletions | 12% |
| Java code, checksums included | 15% |

A measurement error: on 6 cores the benchmark once showed 18 CPU s/GB, where uploads alone cost 5 to 9. The
likely cause is compilation that the preceding small requests had queued. The benchmark now waits for each store to
become idle before the large load, so its figures are not comparable with earlier ones.
