# Aggregating in the scan

## Problem

Three nightly queries scan 40 million rows into a few groups. In a profile of the worker, `quality_summary` took 2.66 CPU s. zstd took 0.65 s of that, which no plan avoids. Expanding
dictionary ids to vectors took 0.9 s, and DuckDB 0.53 s. In `rolling_revenue`, DuckDB took half of the time, to cast each timestamp to a date and to hash the date.

An earlier estimate ([direct-scan.md](direct-scan.md)) said that a kernel could not gain 20%. It counted only DuckDB's aggregate, and not the vectors that feed it.

## Options

| Option | Verdict |
|---|---|
| Pass dictionary vectors to DuckDB | Not built. The driver binds no function of the C API that creates one |
| Let DuckDB evaluate each expression of one column for the dictionary, and aggregate in Java | Not built. A page without a dictionary would need a statement for each block, an unused entry could raise an error, and the dictionaries here have an eighth as many entries as rows |
| Let the scan return groups, and keep the rest of the query in DuckDB | Chosen |

## Decision

The scan groups rows by everything that the operators below the aggregate read, and returns each group's keys, sums, extremes and row count. DuckDB runs the same filters, joins and
expressions on the groups. So a function of a string or a join with a dimension needs no code in Java, and is evaluated only on values that occur.

- A key is a dictionary id or an offset in a range. The keys are the digits of an array index, so there is no hash table. The groups are returned whenever a dictionary or a range changes.
- Raw timestamps and amounts would make poor keys. So the scan also computes comparisons, dates and exact arithmetic on 64-bit integers (`ScanTerm`). That list is closed.
- Each term has bounds, from the dictionary or the block. They prove that nothing overflows, so the loops have no checks; otherwise the batch runs again in DuckDB. They also decide a comparison
  such as `weight <= 0` without unpacking an id.
- Sums of floats stay in DuckDB, since another order of additions gives another result.

CPU and wall seconds of the coordinator and one worker of 8 slots on 8 idle vCPUs (AMD EPYC), at scale 0.2. They are medians of five alternating runs, with the range, and every result was checked.

| Query | CPU before | CPU after | Wall before | Wall after |
|---|---|---|---|---|
| `quality_summary` | 3.39 (3.29 to 3.76) | 2.81 (2.47 to 3.13) | 0.67 | 0.58 |
| `top_customers` | 2.09 (1.87 to 2.16) | 1.52 (1.41 to 1.70) | 0.40 | 0.34 |
| `rolling_revenue` | 2.31 (2.28 to 2.61) | 1.59 (1.50 to 1.70) | 0.48 | 0.37 |

In single profiles, the worker's share of those queries fell from 2.66, 1.30 and 1.52 s to 1.60, 0.72 and 0.88 s.

Two later changes brought the profile of `quality_summary` to 1.24 s, of which zstd is 0.55 s. A maximum has no branch, since nearly sorted timestamps mispredicted it. And `count(*) FILTER` sums its
condition, which as a key doubled the possible groups. With the first, the job took 2.26 CPU s (2.06 to 2.60) against 3.37 (2.95 to 3.67) for an older build without an aggregated scan. The second was within the noise of the job (2.50 against 2.60 in another series), and stays because
twenty counters would otherwise exceed the table.

Other inputs, in CPU seconds on four slots of a loaded machine; medians of three alternating runs:

| Input | Query | Before | After |
|---|---|---|---|
| TPC-H at scale 4 | 1 | 2.52 (2.46 to 2.74) | 1.87 (1.75 to 1.92) |
| | 6, whose filter already dropped 98% of the rows | 1.25 (1.21 to 1.25) | 1.20 (1.16 to 1.43) |
| The events with Snappy, from pyarrow | The three queries above | 3.70, 1.96, 2.32 | 2.73, 1.59, 1.50 |
| The events with Snappy, from DuckDB in row groups of 122,880 | The same | 3.54, 1.62, 2.04 | 3.16, 1.63, 1.51 |

So a batch takes the aggregated scan with either codec. A batch whose keys turn out to have too many combinations returns single rows; that case was not timed.

Besides its own random queries, it passed the 1,459 tests of the planner and the executor with its thresholds removed, except one that checks a threshold.

## What did not help

zstd is now 45 to 60% of the time in these scans, and the rest is spread over short loops.

| Idea | Evidence |
|---|---|
| Unpack ids with fewer shifts | 0.39 against 0.48 ns for an id of 17 bits, and 0.39 against 0.35 ns for 13 bits. That is under 1% of a query |
| aircompressor's Snappy decoder in place of snappy-java | It took 1.0 to 1.75 times as long on the events' pages |
| Move a factor of the other join input out of a sum | Not built. It would hide an overflow of one row's product, and multiply 128-bit numbers for each group |
| Group by `shipment_id` for `shipment_milestones` | Not built. A file has about three rows for each shipment, and late events make its range too wide for an array |
