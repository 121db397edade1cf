# Decompressing input pages

## Problem

zstd on the input took 35% of the reference job's worker CPU, or about 15 ns for each sequence. That seemed three
times too much. An earlier decoder in Java had lost by a factor of two, without an explanation (parquet-scan.md).

All figures are from a shared 32-vCPU AMD Zen 5 VM with JDK 17, at load averages of 1 to 35. Equal work varied by a
factor of 2.5, so decoders ran alternately on the pages of one reference row group. A ratio is relative to zstd-jni 1.5.7-9.

## Decision

The product keeps the library. A Java decoder took 0.7 times as long and saved about 10% of the worker's CPU. It is in
"Decode zstd pages of short sequences in Java" (665988e), and ed74604 removed it. It is a codec of the project's own,
it needs `sun.misc.Unsafe`, and it needs a rule that gives other frames to the library. A codec should be one call to a
well-kept library.

## Cause

Nothing is defective. Plain 64-bit values compress to one sequence each, so a column has a million of them.

| Column | Typical sequence | Instructions per sequence | ms, quiet | ms, contended |
|---|---|---|---|---|
| `event_id` | 1 literal, 7 bytes at offset 8 | 125 | 10.5 | 14 to 18 |
| `event_timestamp` | 2 literals, 6 bytes at offset 8 | Not counted | 10.7 | 14 to 19 |
| `shipment_id` | 8 bytes at up to 256 KiB; a third repeat the offset | Not counted | 11.9 | 17 to 26 |
| `weight_kg` | The same; a seventh repeat the offset | 124 | 9.3 | 15 to 24 |
| `container_number` | 4 to 15 bytes at up to 1 MiB; 1.56 million | 127 | 14.1 | 24 to 51 |

- The clock is 2.7 to 3.0 GHz, by a chain of multiplications. At best a sequence takes 25 cycles, which is already five
  instructions per cycle. The counts are callgrind's; the VM has no performance counters.
- A page is slow mostly when a loop of `NOP`s is slow too, while the chain of multiplications hardly changes. That
  indicates a busy sibling thread on the same core.
- At offset 8, each match loads bytes from two recent stores. Such a load takes 6 ns in a test loop, which explains why the most
  predictable columns are no faster.
- On `container_number`, about half of the library's samples are on one instruction. In the Java loop, 63% follow the
  load of the match, which presumably misses the L2 cache.

| Wrong guess | Evidence |
|---|---|
| The host disables speculative store bypass | A load after a store with a late address costs 1.02 ns per iteration, and 1.06 ns with an early one |
| TLB misses | An output buffer advised to use huge pages made no difference in alternating runs |
| A poor build | zstd-jni 1.5.5-11, 1.5.6-3 and conda-forge's 1.5.7 were within 10% of each other. The best runs of zstd-jni 1.5.7-9 and 1.5.7-24, LWJGL 3.3.6 and Debian's 1.5.4 show no consistent winner |

The split literal buffer and JavaCPP's build were not tested.

## Decoders in Java

In all of them the library decodes the literals, from a copy of the frame whose blocks have no sequences. Only the last
general loop was committed; the others were prototypes without input checks. The ratios are medians of 11 to 15 runs, as a range over
`shipment_id`, `weight_kg`, `container_number` and the observed loads.

| General loop | Ratio |
|---|---|
| One pass, with bounds checks | 1.07 to 1.21 |
| One pass, unchecked, in native memory | 0.84 to 1.20 |
| Two passes, unchecked, in native memory | 1.19 to 1.53 |
| One pass, unchecked, in one byte array | 0.88 to 1.15 |
| The same, reading bits by rotation | 0.76 to 1.09 |
| Reading bits by multiplication, in two passes | 0.76 to 1.07 |
| The same, with a third pass that loads each match early | 0.90 to 1.29 |
| Reading bits by multiplication, in one pass, with bounds checks | 1.26 to 1.87 |
| **The same, unchecked** | 0.61 to 1.08 |

The JIT's register allocation decides the result, and probably also defeated the earlier attempt. JDK 17 shifts only by
`cl`, moves independent loads to the start of a block, copies each native address before use, and spills to vector
registers. A loop designed for 60 instructions had about 120. A multiplication takes its operand from memory, and one array needs
one base register, which gave about 70. I expected that to halve the time, but the loads of the matches then dominate.
`-XX:-UseFPUForSpilling` helped the loops that spill by 5 to 15%, and the last one not at all.

A second loop keeps the last word in a register when a block repeats offset 8. Its ratios are 0.29 to 0.35 on `event_id`
and 0.46 to 0.49 on `event_timestamp`; with bounds checks, 0.51 and 0.67. Both loops together gave 0.60 to 0.72 on the six
large columns in nine processes. `bin/benchmark page-decompression FILE` at 665988e makes the same comparison.

The decoder lost on other data, which is why it needed a selection rule:

| Pages | Ratio |
|---|---|
| pyarrow, ascending numbers, pages of 1 MB; of 20,000 rows | 0.38 to 0.47; 0.72 |
| TPC-H `l_extendedprice`; `l_comment`; `l_orderkey` | 0.70; 1.07; 1.49 |
| Source code, prose and URLs | 1.10 to 1.19 |
| Random doubles and hexadecimal strings | 1.14 to 1.72 |

Worker CPU seconds of `bin/benchmark reference --stores 1 --runs 2` with 8 slots, for 2bfd458 with the decoder
disabled and enabled, three clusters of each in turn. The load average was about 30, and wall times were too noisy to compare.

| Decoder | First job | Later jobs |
|---|---|---|
| The library | 57.7, 53.6, 52.1 | 42.0, 40.3, 39.7, 36.5, 38.8, 39.4 |
| Java | 57.7, 55.4, 48.3 | 36.7, 37.0, 33.3, 32.1, 36.3, 38.1 |

With 12 files, the first job took 24.4 to 30.1 s against the library's 22.1 to 24.5 s, probably because of the JIT.

The decoder also returned wrong bytes before it was committed: a shift by 64 bits lost a run of exactly 8 literals. 6,000 frames from the
compressor did not show it. A generator of arbitrary codes found it at its 28,495th frame.

## The rest of the path

Shares are of the `perf` samples of the worker during one reference job, from single profiles, with the Java decoder in place.

| Change | Effect |
|---|---|
| Runs of plain strings of equal length take two loads each (e5311d1) | 2.2% became 1.2 to 1.4% |
| Pages are decompressed from the scratch file's mapping (2bfd458) | The kernel's share fell from 7.2 to 5.3%. Array copies rose by 1.1%, since they now took the cache misses. It was not measured again with the library |

Not adopted:

- **Unpacking only the dictionary ids of selected rows.** In a separate loop over a million rows, of which 32% were selected, it took 0.6 to
  1.1 ms against 1.1 to 1.8 ms. That extrapolates to at most 1.2% of the worker, before the handling of runs and NULLs. With 2%
  selected it took 0.07 against 1.1 ms, so it may pay for selective queries on dictionary columns.
- **Copies in the S3 client.** The fetch takes 1.2% in the kernel and 0.6% in Java copies, and the upload 1.2% and 0.5%. The HTTP
  client's streams take arrays, so removing the copies needs another client.
- **Huge pages for the heap.** The decoder's share fell from 20.9 to 19.0%, and the kernel's rose from 7.2 to 11.1%.
