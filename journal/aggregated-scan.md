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
