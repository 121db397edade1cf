# Batches of a join whose sides have different partition counts

## Problem

Each side of a join chooses its partition count from its own size. In `carrier_on_time_rate`, the batches had bounds such as 15, 31 and 46 of 128 parts, and the smaller
exchange had fewer partitions. So two batches read each divided partition, and DuckDB filtered every joined row by its hash. A pass would have repeated more rows, so a batch of 1.6 million rows had hardly more than one.
A join that only selects columns would also lose its path around DuckDB.

## Options

| Option | Verdict |
|---|---|
| Give both sides the larger count | Not built. A side that turns out small is broadcast, and would then have many tiny blocks |
| Always divide by the coarser side's partitions | Not built. A tiny side would limit the batch count, and a skewed part could not be split by producers |
| Use the coarser side's bounds if the largest batch then reads no more | Chosen. It needs no threshold of its own |

If halving the pass count misses those bounds, a batch also tries the divisors of its coarse partitions.

## Results

Scale 0.2, one worker of 8 slots and one store node on 8 vCPUs (AMD EPYC), alternating clusters. Every result was checked against DuckDB. The figures are medians of five runs, with the range.

| `carrier_on_time_rate` | Before | After |
|---|---|---|
| The join's share of the worker's profile, over that of input decompression | 1.17 | 0.84 |
| The filter's share of the profile | 3.2% | 0.3% |
| CPU s, while profiled; the host took a quarter to a half of the cores | 8.20 (7.91 to 8.81) | 7.58 (6.80 to 8.07) |
| CPU s, under a similar load | 7.04 (6.55 to 8.05) | 7.01 (6.95 to 8.08) |
| CPU s, on a quiet host | 5.39 (5.19 to 7.75) | 5.30 (5.05 to 8.05) |
| Wall s, on a quiet host | 1.10 (1.08 to 1.60) | 1.08 (0.98 to 1.59) |

The join takes 28% less, which is about 8% of the worker. The timed runs cannot resolve that: two clusters differed by 8% on `quality_summary`, which has no join.
The sides of `events_with_shipments` both have 128 partitions, so it does not change. TPC-H was not timed.

## What failed

A table of dense keys can test a key's range in place of comparing it, without a branch ("Look up dense join keys without a comparison"). The lookup's share of the profile fell from 2.5 to 1.2% in
`carrier_on_time_rate`, and from 4.2 to 3.5% in `changes_since_yesterday`. But three alternating runs took 5.46 CPU s against 5.23, and 9.35 against 8.68. The next commit removed it.

## What remains

Percent of the worker's CPU samples, from one profile each on a loaded host.

| Part | `events_with_shipments` | `carrier_on_time_rate` | `invoice_lines` |
|---|---|---|---|
| zstd on the input | 10 | 27 | 28 |
| zstd on the output | 16 | 0 | 21 |
| The rest of the scan | 3 | 7 | 10 |
| The rest of the encoder | 17 | 0 | 13 |
| Writing the exchange | 11 | 11 | 0 |
| Decoding it, and the join | 17 | 9 | 0 |
| DuckDB | 1 | 21 | 15 |
| Requests and scratch files | 10 | 11 | 6 |
| Garbage collection and other JVM threads | 10 | 1 | 2 |
| JIT compilers | 2 | 7 | 3 |
| Other | 2 | 5 | 2 |

- `events_with_shipments` joins passes of 310,000 events, whose gathers exceed the L2 cache. Its rows then pass through native vectors to the encoder. Each batch allocates its buffers anew.
- `carrier_on_time_rate` scans `shipments` only after the filtered events are measured, so it has four stages in sequence.
- Half of `invoice_lines` is zstd. To go from 1.9 to 2.3 times Comet, the other half would have to take a third less (calculated).
