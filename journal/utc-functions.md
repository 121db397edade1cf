# Calendar functions in UTC jobs

DuckDB computes every calendar function of `TIMESTAMPTZ` through ICU, even in UTC. Nanoseconds for each row, on one thread, including
13 for the scan and a hash:

| Expression | `TIMESTAMPTZ` | `TIMESTAMP` |
|---|---|---|
| Cast to `DATE` | 116 | 19 |
| `date_trunc('month')` | 174 | 37 |
| `+ INTERVAL 1 DAY` | 163 | 22 |
| `date_diff('minute')` | 521 | 18 |
| The difference of two values | 1,111 | 30 |

| Option | Result |
|---|---|
| Read the columns as `TIMESTAMP` | Changes result types and casts to text, so it was not built |
| Cast each argument | The cast itself uses ICU: 159 ns |
| Convert through `epoch_us` (chosen) | 17 ns; 2 more with the fallback for infinite values |

`UtcRewriter` changes the finished SQL of each stage, so pruning and estimates still see the original expressions. The guess that
both types agree in UTC was wrong before the year 1, for `year` and `date_diff('quarter')`; a differential test found it.

Three alternating runs on 8 cores, over 2.1 GB, with only this change:

| Query | Before | After |
|---|---|---|
| `rolling_revenue` | 2.97, 2.39, 2.85 s | 1.27, 1.42, 1.53 s |
| `quality_summary` | 4.15, 3.59, 4.33 s | 1.91, 1.96, 2.13 s |

## Later findings

- The types also disagree on an interval that has months and another part. ICU applies the parts of a negative interval from the smallest to the
  largest, so `a + INTERVAL '1 month -3 days'` was a day off near a month's end. The differential test had only intervals of one unit. Such intervals, and those
  whose parts the planner cannot know, now stay with ICU.
- A result column with the name of its source column made the analysis circular, and the whole stage kept ICU, as in `priced_deliveries`.
- A constant interval without months is added as an integer. `quality_summary` over 10.9 million rows took 0.68 CPU s in place of 0.96.

With only these changes, the medians of three alternated runs over 2 GB went from 1.69 to 1.52 s for `quality_summary`, and from 3.13 to 2.79 s for `priced_deliveries`.
Both used a tenth less CPU time, and the ranges of both overlap.
