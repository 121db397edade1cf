# Reading JSON fields in Java

## Problem

`temperature_alerts` extracts one integer from 35 million JSON texts of 45 bytes. DuckDB builds a document for each, prints the number and parses it again, which took
3.4 of 9.9 CPU s in a profile.

## Options

The planner rewrote `CAST(p ->> '$.k' AS INTEGER)` as `coalesce(f('k', p), the original)`. The Java function validated the whole text, and returned NULL for anything outside a plain subset of JSON, so
DuckDB kept all unusual values and all errors. A seeded test compared both on random and on corrupted texts.

The job's CPU seconds are medians of three alternating runs at scale 0.2, on a loaded machine. The times for a text are from single profiles.

| Parser | ns for a text | Job with DuckDB's | With this parser |
|---|---|---|---|
| DuckDB's, with its cast | 78 to 97 | | |
| Recursive descent, which searches strings by words | 75 | 9.01 (8.75 to 9.84) | 8.97 (8.75 to 9.87) |
| The same, after trying the previous text's keys and punctuation as a template | 53 | 8.76 (8.63 to 8.85) | 8.33 (8.30 to 9.01) |

I had expected 30 ns. Copying a text to the heap alone took 8 to 14 ns, and the rest is spread over short loops with bounds checks.

## Why the function was removed

A gain of 5% on a query that does little else does not pay for a second JSON parser. The code is in "Read JSON fields without DuckDB's parser" (06fda050), and the next commit removed it.

## Decision: filter in the scan

The function still had every text validated and copied into a vector, with the row's other columns. A filter needs none of that for the rows that it drops, and needs no exact answer.

So the scan now tests a field while the text is in the page, and drops a row only if DuckDB is sure to reject it without an error. Jackson parses one text of each structure, and its keys and punctuation become a
template. Later texts are compared with that template eight bytes at a time, and only their scalars are validated. Any other text goes to DuckDB, which also repeats the test on the rows that pass.
A filter that drops less than a third of a block pauses for 15 blocks.

| `temperature_alerts`, 8 slots on 8 idle vCPUs, five alternating runs | CPU s | Wall s |
|---|---|---|
| DuckDB parses every text | 9.49 (8.67 to 10.41) | 1.57 |
| The scan filters | 7.23 (6.98 to 7.66) | 1.19 |
| The same, with a JVM option that inlines the matcher's methods (not adopted) | 6.61 (6.21 to 6.81) | 1.07 |

The second build also had other changes of the same hour. With only this one, on four slots of a loaded machine, three runs took 7.75 (7.03 to 7.90) and 5.88 (5.87 to 6.56) CPU s.

In a profile, the filter takes 38 ns for a text, where I had expected 15. zstd takes 1.9 of the worker's remaining 4.8 s, and the filter 1.4 s. A query that extracts a field without a filter gains nothing.
