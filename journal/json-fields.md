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

## Decision

A gain of 5% on a query that does little else does not pay for a second JSON parser. The code is in "Read JSON fields without DuckDB's parser" (06fda050), and the next commit removed it.
