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

## Small writes

With 32 clients a log entry held few PUTs, and the profile was flat, with about 40% in the JIT compiler. So the changes remove work
for each entry. Servers had 8 cores and the client 4, while the machine's other cores were overloaded.

Each change by itself, with 32 clients in the fifth 3 s period of a fresh store and the JVM options above (one run each):

| Build | PUT/s | CPU us per PUT | PUT/s of one client |
|---|---|---|---|
| The client sends a write to the leader | 2,783 | 1,916 | 147 |
| The slower follower gets entries in larger requests (c690eee) | 3,886 | 1,345 | 148 |
| No executor between the event loop and Ratis; a Bloom filter on the write buffer (609fc2a) | 3,746 | 1,425 | 206 |

The last row's change in throughput is within the noise. All of it together, the routing and the JVM options included, in three
alternating runs:

| Load | b5cd36b with default JVM options | 12fa2c7 |
|---|---|---|
| 32 clients, first 3 s, PUT/s | 393; 411; 498 | 563; 654; 649 |
| 32 clients, after 30 s, PUT/s | 1,247; 1,631; 1,596 | 3,179; 2,516; 4,078 |
| The same, CPU us per PUT | 5,011; 3,952; 3,892 | 1,550; 1,871; 1,226 |
| The same, GET/s | 11,240; 16,787; 19,027 | 14,426; 13,492; 17,725 |
| 192 clients, PUT/s | 8,008; 7,368; 7,733 | 14,026; 14,450; 13,568 |
| One client, PUT/s | 119; 155; 214 | 183; 149; 226 |
| One client, GET/s | 564; 670; 1,399 | 604; 467; 651 |

One client's write did not get measurably faster, and its reads may have got slower. An `fdatasync` takes 0.34 ms here, so most of a
write's 4 to 7 ms is code that is not yet compiled, and hand-offs between the threads of Ratis.

Tried without a gain in PUT/s: lower thresholds for C2 (3,579, 4,107 and 3,956 against 3,255, 3,939 and 4,091 in the third period),
three event loops instead of eight, and C1 alone, which is twice as fast in the first 3 s and slower from the third period.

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
[store-uploads.md](store-uploads.md) continues from here.
