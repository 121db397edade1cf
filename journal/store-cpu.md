# Where the store's CPU goes

All figures are for three nodes on one 32-core virtual machine that was running other work, with a
raw-socket load generator. CPU is the sum of the three processes. The same build varied by a factor of
two over an hour, so compare only within a table. `bin/benchmark store` measures the
same loads beside the peers.

## The JIT compiler

The first run did 1,300 conditional 1 KB PUTs a second, a tenth of the estimate. The guess was a sleep
or a missed wake-up on the commit path. The profile was flat instead, with 38% in the C2 compiler: a log
entry passes through Vert.x, Netty, Ratis, protobuf and Jackson on about 15 threads, and that code takes
some 40 s of load to compile. The only hot spot was the histograms of Ratis (3.5%), which are now discarded.

1 KB conditional PUT/s with 192 clients on 10 cores, in consecutive 8 s periods of a fresh store (one run each):

| JVM options | 1 | 2 | 3 | 4 | 5 | Then GET/s, two 4 s periods |
|---|---|---|---|---|---|---|
| Default | 4,483 | 9,643 | 9,727 | 10,241 | 12,982 | 24,168; 44,295 |
| `-XX:+UseParallelGC -XX:MaxInlineLevel=3 -XX:FreqInlineSize=50 -XX:InlineSmallCode=500` | 7,779 | 9,320 | 12,945 | 11,769 | 11,100 | 35,328; 34,291 |

With the second set, 36 MB GETs took 0.63 and 0.53 CPU s/GB instead of 1.87 and 1.14. The collector and
the inlining limits were not measured apart. `-XX:TieredStopAtLevel=1` starts fastest but stays at
6,900 PUT/s and 18,000 GET/s. Allowing C2 only for checksums and hashes was slower than that (6,100 and 16,700).

The cost is per log entry, not per request: a settled store did 6,230 PUT/s with 64 clients and 13,552
with 256, and one client alone waits 5 ms for a write.

## Large uploads

The target of 3.6 CPU s/GB was missed. 32 uploads of 36 MB by 8 clients on a fresh store with
`-XX:TieredStopAtLevel=1`, in CPU s/GB; the rows of each comparison ran alternately:

| Comparison | Variant | Runs |
|---|---|---|
| 1 | Heap buffers, passed on as received | 10.6, 10.1, 9.2 |
| 1 | Pooled direct chunks of 512 KiB, one `write` each | 20.4, 17.9, 14.3 |
| 2 | Chunks, 512 KiB writes | 11.8, 12.4, 9.9 |
| 2 | Chunks, 128 KiB writes (kept) | 10.1, 9.6, 8.8 |
| 2 | Chunks, 32 KiB writes | 11.0, 10.1, 9.2 |
| 3 | Chunks, 512 KiB writes | 11.0, 11.3, 10.8 |
| 3 | Chunks, `O_DIRECT` | 13.0, 9.8, 9.5 |

The chunks were meant to save copies and system calls. They saved no measurable user time, and system
time doubled. The profile showed the kernel zeroing newly allocated pages; the likely cause is that a
large aligned write allocates a large folio, which this virtual machine must first get from its host.
Smaller writes removed the loss. The chunks stay because they bound the memory of many concurrent uploads.

`O_DIRECT` ("Write bodies with O_DIRECT", ce643f3) saved at most 13%, and the first read of each object
fell from 4.3 to 5.9 GB/s to 1.6 to 1.8 GB/s. A job often reads inputs that were just uploaded, so it was removed.

What remains is three page-cache copies, two loopback transfers and, in a fresh process, compilation.
Not tried: sending to the replicas with `sendfile` from the local copy, and Netty's epoll transport.
