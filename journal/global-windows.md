# Windows without PARTITION BY

Of 30 analyst queries that were written without reading the planner, two were refused over a synthetic 40 TB table: deciles by
`ntile(10) OVER (ORDER BY ...)`, and invoice numbers with a running total. One batch would have read 0.94 and 1.24 TB.

## Options

| Option | Outcome |
|---|---|
| Gather all rows in one batch | Kept for small inputs. Refused above 8 GB |
| A range exchange with offsets in its stage record | Not built. It needs a new stored format, and typed totals outside the engine |
| A rewrite into existing operators | Chosen |

The rewrite samples sort keys as bounds, gives each row its range by an ASOF join, and partitions the window by that range. A second
branch totals each range, one batch accumulates those totals, and a join adds them to the rows. Ties have equal sort keys, so they share
a range and every sample gives the same result. The sample is volatile, so an earlier stage computes it once.

`lag`, `lead` and moving frames read rows of adjacent ranges, which totals do not describe. They still run in one batch, as do the
rows of one tie.

## Measurement

`ntile` and a running sum over 39 million rows, in one process with 16 slots, alternating, with equal results. Other work kept the
32 cores oversubscribed, at a load average of about 65.

| Plan | Wall time | User CPU time |
|---|---|---|
| One batch | 31.1, 31.3, 28.6 s | 32, 32, 30 s |
| Ranges | 20.3, 22.2, 19.2 s | 116, 135, 130 s |

Ranges cost four times the CPU, so the planner uses them only above an estimated 20 million rows or the size limit of one batch.
That cost was not profiled.

The `ASOF` join was most of that cost. [Hot keys](hot-keys.md) replaced this rewrite.
