# Encoding a direct scan by column

## Problem

The write side was a third of `invoice_lines` and `events_with_shipments`, a fifth of `priced_deliveries`, and with its scan 70% of `deduplicate_events`.
All figures are from the suite's data at scale 0.2, on a loaded machine of 32 vCPUs, where differences of 5% are noise.

## Floor

zstd takes 15 to 28 ns for each distinct 8-byte PLAIN value, because each is one sequence. That is 50 to 65% of the encoder in these queries, so an encoder that cost nothing
else would make `invoice_lines` 12% cheaper. The rest is a dozen loops of about 1 ns a value.

A deduplication's last stage had more to lose. Beside 10.5 CPU s in zstd, it spent 7.6 s in Java, much of it on copies into and out of native vectors, and on cache misses:
16 columns each had a dictionary of up to 1.5 MB and a page buffer of 0.5 to 1 MB.

## Decision

`ColumnScan` gives the encoder the decoders' own arrays, and the encoder takes one page of one column at a time, in a buffer that all columns share. Encodings are chosen as
before, from the kept values alone, so no deleted value reaches a dictionary. A batch with several partitions keeps the vectors; a pass over the partitions' source columns finds that out. So do rows that may be so large that a page of each
column could overshoot a row group.

| `deduplicate_events`, two alternating runs with 4 slots | Before | After |
|---|---|---|
| CPU s of the job | 28.9, 29.2 | 24.9, 25.7 |
| Java in the last stage, CPU s; one profile | 7.6 | 5.4 |
| Output, MB | 944.6 | 944.3 |

A later build ran with and without this path on 8 reserved vCPUs. These are medians and ranges of five alternating runs with 8 slots, and every result was checked.

| Query | Vectors, CPU s | Columns, CPU s | Vectors, wall s | Columns, wall s |
|---|---|---|---|---|
| `deduplicate_events`, partitioned by `ingest_date` | 31.0 (29.7 to 32.4) | 27.3 (25.4 to 28.1) | 4.91 (4.52 to 5.37) | 4.21 (4.04 to 4.53) |
| `upsert_with_union` | 32.2 (30.3 to 34.5) | 28.5 (27.4 to 32.8) | 5.13 (4.87 to 5.52) | 4.59 (4.51 to 5.24) |

On the loaded cores, three runs of the first query gained only 4%. With 4 slots each of its batches has two partitions, and it gained nothing.

## What failed

| Change | Result |
|---|---|
| zstd level -2 with matches of 4 bytes, where a sample grows by under 3% (fa7f196b) | Alone, zstd took up to a third less time for five columns of ids. But the encoder took 316 to 358 ms against 299 to 348 for a million invoice lines, and 253 to 308 against 265 to 297 for a million events. It was removed |
| A window of 2^17 bytes, for which zstd searches without a branch | No column changed by more than the noise |
| Levels -1, -3 and -7 | Text grew by half or more. At levels -3 and -7, ascending numbers grew too, and were no faster |

## Options that were not built

| Option | Reason |
|---|---|
| Copy the chunks of a row group that loses no row, as most do in `upsert_with_union` | The input's chunks are 16% larger than the encoder's, and outputs may grow by 3%. The text column alone is 20% larger, and is the most expensive one. Another writer's pages would also have to be decoded, to validate them and their statistics. Stagewrite's own files have neither problem, so that case is worth building |
| Upload a file while it is encoded | A PUT to one idle node took about 10 ms and 0.9 ms for each MB, which is the disk's speed. That is 13 to 32 ms for a file of 3 to 25 MB. A row group is also complete only at the batch's end |
| Less CPU in the store | One node used 1.1 CPU s, without its compiler, beside the worker's 28 |
| Entropy coding without any search, for numbers with 3 random bytes | zstd-jni cannot turn the search off and keep the entropy coding |
