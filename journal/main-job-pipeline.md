# The reference job as a whole

## Problem

Each part had been tuned alone, yet one run of `bin/benchmark reference` left the eight worker cores
36% idle. This entry follows one job from submit to visible version.

All figures are from 12 cores of a 32-core AMD EPYC VM that was running other work, with the three
store nodes and the coordinator on the same 12. Busy sibling threads made the same job cost the worker
between 36 and 59 CPU s. Wall times are therefore compared with their own roofline: the worker's CPU
seconds in that run, divided by eight.

## Roofline

The job reads 2.3 GB and writes 1.1 GB over loopback, which is well under a second of copying on eight
cores. It is bound by the worker's CPU. At the best 36 CPU s the floor is 4.5 s, and 3 s would need 24.

Worker CPU in one warm run of 53 s, from `perf record -C 0-11`:

| Part | Share |
|---|---|
| DuckDB: zstd decompression of the input | 28% |
| DuckDB: UTF-8 validation of the input | 5% |
| DuckDB: the rest of the scan, the filter, the join, arithmetic and the result stream | 30% |
| Java: the encoder, checksums and HTTP | 16% |
| zstd compression of the output | 4% |
| The kernel: page faults, reads of the fetched file and sockets | 7% |
| libc, JNI, the JIT compiler and garbage collection | 10% |

## Timeline

One warm run before the changes, from temporary timestamps in each phase:

| Milliseconds | Phase |
|---|---|
| 0 to 209 | Planning: engine start, listing, footers, analysis and three writes, none above a quarter |
| 209 to 427 | 16 fetches at once; no slot computes |
| 427 to 5,345 | All slots compute; later fetches and uploads are hidden |
| 5,345 to 6,434 | The slots run out of work, one after another |
| 6,434 to 6,723 | The last 33 MB upload, its record, and a 28 ms commit |

Nothing was speculated. The gap is the tail: 34 attempts on 8 slots.

## Changes

**A small tail.** The files of the last round are split into batches of 40 MB, one row group here.
Alternating jobs on one cluster, against `--batch-size` 160 MB:

| | 32 equal batches | 24 large and 32 small |
|---|---|---|
| From the first idle slot to the version, s | 1.85, 1.41, 1.01, 1.51 | 0.59, 0.52, 0.36, 0.52 |
| Wall time, s | 8.32, 7.09, 6.21, 8.53 | 9.34, 6.47, 6.54, 7.56 |
| Wall time over roofline | 1.55, 1.41, 1.17, 1.31 | 1.52, 1.28, 1.20, 1.12 |

The right column also has the fetch limit, which affects only the start, and its first run was the first
after warm-up. The price is 56 output files instead of 32, of
the same total size. Replays are chosen by index, so they now repeat 3 batches and 4.7% of the
bytes, where they repeated 2 and 6.3%; that is 1.5% less work.

A job of one round, or of more than 20, keeps equal batches. So does a key-local query, because each
further boundary of a key range can read a row group twice; `shipment_totals` (5.16, 5.22 and 5.83 s) therefore
still has a tail of 0.9 s. Five files become 20 batches of one row group, and took 2.32, 2.42 and 2.60 s.

**A short last row group no longer becomes a batch.** The splitter measured each part from its own start,
so 40 MB gave 160 batches instead of 128, and 80 MB gave 77 instead of 64. It now assigns row groups to
fixed fractions of the file.

**One large fetch at a time for each slot.** From the end of planning until all eight slots compute took
147, 135 and 128 ms without the limit, and 216 (the first run after warm-up), 110 and 107 ms with it, on 16 files.
On 32 files it was 272, 231, 171 and 186 ms against 227, 150, 117 and 120 ms. Loopback is nearly as fast as memory; a real network should gain more, which was not measured.

**Small batches reuse the input files of large ones**, up to eight times their size. Not measured alone.

**The stores of a local cluster start with the JVM options of store-cpu.md.** Their CPU in the warm-up job
was 33, 30, 32, 33 and 40 s without the options, and 32, 26, 17 and 21 s with them. These were separate
clusters at different loads, so the gain is only likely.

## What failed

- **Small batches throughout.** One run each gave 9.4 s at 40 MB and 6.8 s at 80 MB, beside 7.8 s at 160 MB.
  It also shrinks every output file, which readers pay for ever.
- **Pushing the `IN` filter into the scan.** DuckDB uses it there only to skip row groups, and decodes all
  4.3 million rows to keep a third. I expected a tenth of the CPU from late materialization. Mean thread CPU of 24
  shuffled queries each: 917 ms as written, 953 with `(... IN ...) IS TRUE` in the input's view, 910 with the
  query itself rewritten, and 1,011 with `list_position`. Pages are decompressed whole either way.
- **Huge pages.** `glibc.malloc.hugetlb=1` gave 993 ms in the same series, and DuckDB's jemalloc is built without
  them. `-XX:+UseParallelGC -XX:+UseTransparentHugePages` on the worker changed no share of the profile for the better.
- **jemalloc's page faults**, about 4% of the worker's CPU. `allocator_background_threads` removed four fifths of them in
  a small test whose threads exit, and doubled them in the worker: 1.3 to 1.4 million for a job, against 0.7.
  `DUCKDB_JE_MALLOC_CONF=dirty_decay_ms:10000,narenas:2` gave 0.5 million, an estimated 1.5% of the CPU. It was not
  adopted: it must be set outside the JVM, and two arenas were not tried on a large machine.

## The fixed time

After those changes about 0.5 s of a job was not computation. A second series of timelines recorded every store request, on 11
cores of a loaded machine with a shared disk. Each figure is from the second and third jobs of one cluster. Wall times varied
by more than the gains, so only phases are compared.

| Phase, ms | Before | After | Change |
|---|---|---|---|
| First fetch, until half of the slots compute | 158, 159 | 49, 41 | Eight of the 32 small batches run first, and their fetches reserve their permits on arrival |
| From the plan until the first fetch of all slots can start | 23 to 36 | 26 | One read of the plan's chunk instead of 16 |
| `shipment_totals`: from the first idle slot to the last (three jobs) | 1,002, 953, 805 | 443, 581, 359 | The last four ranges are cut in two |
| The same | 443, 581, 359 | 405, 499, 404 | Fetched batches compute in the order of their assignment; no clear gain |
| Coordinator CPU, s | 2.6, 2.6 | 1.8, 1.5 | Less inlining (rest-catalog.md). The compilers are still 45% of it |

A worker now also starts an engine for each slot between jobs, not only one. That moves an engine's start, 33 ms in
planning-time.md, out of each slot's first batch; it was not timed alone.

Small first batches would have deepened the prefetch of the large ones to six for each slot on a slow network, because the
byte limit used the median size. It now uses a decaying maximum.

### Which key ranges to cut

Each further boundary reads one row group twice. A simulation of 32 ranges of four row groups on eight slots, with 4% replays and
14% noise, gave these mean durations in batch times:

| Cost of a boundary, in row groups | No cut | Last 8 in halves | Last 4 in halves | Last 4 in quarters | Last 4 as 3, 3, 2, 2, 2, 2, 1, 1 (chosen) |
|---|---|---|---|---|---|
| 0.3 | 4.82 | 4.53 | 4.54 | 4.50 | 4.49 |
| 1 | 4.82 | 4.71 | 4.63 | 4.74 | 4.57 |

## What remains

- **Planning did not get shorter.** Of its 150 to 200 ms, 25 are six sequential reads on store nodes whose code is not yet compiled,
  35 to 45 the footers, 50 to 80 DuckDB and the analysis, and 25 two writes. The check for ENUM columns added about 25 of those.
- **The tail** is about half a small batch of idle time for each slot, 60 to 80 ms for the last upload and 50 for the commit.
  A batch cannot be smaller than a row group.
- **The disk.** In the last trace it was the limit: uploads took up to 2 s and ended together, 350 ms after the last computation, and
  the plan's writes took 70 to 160 ms each. Other processes used that disk, and the benchmark had just deleted the previous output.
