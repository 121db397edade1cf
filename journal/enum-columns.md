# Dictionary-encoded text as an ENUM

## Problem

The reference job was 1.9 times as fast as Comet, and DuckDB took a quarter of a batch's CPU time
([parquet-scan.md](parquet-scan.md)). Four of the twelve columns read are text with at most 12 values. The scan expanded their
dictionary ids to 16-byte strings, DuckDB hashed, compared and copied those, and the encoder hashed them back into ids.

All figures are from a 32-core AMD EPYC VM with other work on it, where equal work varied by a factor of 1.8. Ratios are
therefore derived from `perf`: the share of the samples in zstd, whose work does not change, before and after.

## Options

DuckDB alone, on an in-memory table of one batch's 1.4 million selected rows; minimum CPU ms of nine runs:

| Query | Text | ENUM |
|---|---|---|
| All columns | 93 | 38 |
| With the join | 176 | 64 |
| With the arithmetic | 238 | 122 |
| With the `IN` filter: the whole query | 262 | 126 |
| Without the filter, returning only one id and the computed columns | 175 | 93 |

- **Let unchanged columns bypass DuckDB**, by a row number. This was the plan. The last row shows that it saves less than an
  ENUM, and little on top of one. It would also keep rows alive for as long as DuckDB holds their numbers. Not built.
- **Evaluate the join and the arithmetic in Java.** It could save the remaining 17%, but is a second SQL engine whose
  every rounding and overflow rule must equal DuckDB's. Not built.
- **An ENUM** (chosen). The query text stays unchanged; only the views' column types differ. All columns of all inputs share one
  type, since DuckDB casts two different ENUMs to text. Its labels are sorted, so it orders like the text.

## Why the result is the same

The planner binds the query with a different one-label ENUM for each text column. The types in that plan show where each
column goes. A column stays a candidate if it is only copied, compared, grouped or sorted. A second binding with one shared type
must then give the original plan, apart from types.

I thought that these two checks sufficed. The first test showed a wrong answer: `can_cast_implicitly(t, s)` is folded to a
constant during binding, is true for two texts and for two equal ENUMs, and is false in a batch where only `s` has a
dictionary. A query that calls any function of its arguments' types now has no candidates.

Map batches never use an ENUM: its hash depends on the batch's labels, so equal keys would reach different buckets.

## Each change

| Change | Effect on a reference batch |
|---|---|
| ENUM columns, with label indexes kept in the encoder | 0.83 of the CPU time; the same output size |
| Label indexes map to ids through an array; one comparison for both bounds | 0.99 |
| Framing uncompressed pages by hand (`dda61c7`); the library takes 17 ms of about 1,000 | About 0.985. Removed: too little to own a piece of the zstd format |
| `-XX:InlineSmallCode=500` | Compilation of 7.8 s in place of 10.2 s over 64 batches; one run |
| The same with `-XX:FreqInlineSize=50` | 6.1 s, but Java's share rose by a point, so workers use 100 |
| The worker's JVM options for `run` in one process, cold, on 1.6 GB | 24.6 to 27.2 CPU s in place of 29.6 to 30.8; a 288-row job is unchanged |

`-XX:-UseFPUForSpilling`, `-XX:-UseSuperWord`, huge pages, `-XX:-C1ProfileBranches` and `-XX:Tier3DelayOn=1` changed nothing measurable.

## Queries without a filter

With ENUM columns, the scan also beats DuckDB's reader where it filters nothing. Median CPU ms of 14 warm batches, side by side:

| Query | Reference input: scan; DuckDB's reader | Rewritten by pyarrow with Snappy |
|---|---|---|
| 17 columns, 6 of them ENUMs | 2,090; 2,663 | 2,109; 2,270 |
| 6 columns, 4 of them ENUMs | 448; 669 | 474; 593 |
| `invoice_lines` without its filter | 1,657; 1,757 | 1,774; 1,915 |
| An aggregate by a number and two texts | 768; 1,076 | Not comparable: it needs the exchange |

In a cold process with default JVM options, compilation cancels this gain: the second query took 6.7 and 7.3 s on 5.1 GB, against 6.8 and 6.8 s.

## The whole job

`bin/benchmark reference` on an idle machine, three alternating invocations: 5.23 s (4.74 to 11.26) at `fcbc32a`, and 4.32 s (3.99 to 5.13)
at `078f1ab`, which also has the scheduling and store changes of that period. One invocation beside Comet gave 2.29x.

The first series beside both peers at `786c86c` ran on a contended host, so two more were run, and all three are published. They range
from 1.88x to 2.15x Comet: the same work costs 32 to 45 CPU s as the host's load changes, which is more than this gain.
