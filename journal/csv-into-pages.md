# CSV values straight into Parquet pages

Copying CSV ran at 39 to 50 MB/s for each core, and one file of placeholders took anything from 24 to 126 CPU seconds.

## The spread

CPU time by thread showed it at once. For one file of 307 MB, the batches always took 9 to 10 s, and the planner's sample took 6, 35 and 48 s.
The file had no quotes, so each search for a record boundary ran two automata over 2 MiB, byte by byte, twice for each of 64 parts. Why that loop
varied so much was not established; several threads in code that is still being profiled by the JIT compiler would explain it.
The search now skips to the last record before the next quote, eight bytes at a time. The sample then took 3 to 4.5 s in three runs.

## The batches

These are single runs on 2.5 GB with nine columns, on a busy machine.

| Step | CPU s of the converting threads |
|---|---|
| Before | 34 |
| Find cells and total words eight bytes at a time, and cache spellings by their bytes | 42; no gain that the noise would show |
| Also parse the values in Java, into plain Parquet pages | 18 |

The first step followed a Flight Recorder profile, which was the wrong guess: it samples native code at a lower rate, and gave DuckDB 14% of the samples. `perf`
showed that DuckDB's second parse and its dictionary analysis were most of the time. The step stays, because those loops are a larger share of what remains, but its own gain
is unproven. Dates with the day first are reordered without a regular expression.

JSON still passes through DuckDB, which casts nested values. So does a CSV input whose directory values are not plain. The local copy has no dictionaries, so a
column of repeated strings takes more scratch space than before.

10.5 GB now take 19.3, 19.7 and 22.0 s on 8 idle cores, and 137 to 154 CPU seconds, including the sample, the JIT compiler and the output's encoding.
