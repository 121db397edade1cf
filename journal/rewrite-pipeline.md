# One rewrite pipeline on typed trees

## Problem

The guards edited DuckDB's JSON in place. A missing key read as empty, so a renamed key would have disabled a guard without an error.
Jobs and local queries applied the guards in different orders. Templates copied their operands, so four nested `date_trunc('hour', ...)`
calls in Europe/Berlin became 73,238 characters, and a second pass rewrote every rewrite again.

## Decisions

**Records with a strict reader.** The node kinds and keys come from DuckDB's `storage/serialization/*.json` at the embedded commit. Each key
must be read or skipped by name. Aliases belong to select items and arguments, and text locations are in a side table, so `equals` is
structural and a replacement cannot lose an alias. DuckDB still prints the trees, because a column without an alias is named by that text.

The syntax reader read 25,794 queries from DuckDB's own tests, and the plan reader the 21,562 of them that bound. All print as DuckDB prints
them, except for the order within 16 `EXCLUDE` lists. The 19,270 that a job accepts went through the old guards and the new rules. No
refusal was lost, and the deterministic queries that both rewrite and run have the same rows.

**`Let` is `invoke(lambda ...)`.** For `date_trunc` of 2 million rows on one thread, in two runs each:

| Form | Time |
|---|---|
| The plain call | 397 and 380 ms |
| `list_transform([x], lambda ...)[1]` | 360 and 379 ms |
| `invoke(lambda ..., x)` | 326 and 324 ms |

Neither costs a measurable time. `invoke` binds several operands, and survives `EXPLAIN (SQL)`. Its parameters have a reserved prefix, and no
rule edits such a body, which makes most rules idempotent without further code. It has three drawbacks. The optimizer and the pruning of
files cannot see into the body. DuckDB takes an operand `j -> key` for a second lambda, so that needs a wrapper. `UNPIVOT`, and `PIVOT`
outside its aggregate, accept no lambda.

**Date rules ask the bound plan first.** Because a `Let` is opaque, a call stays unchanged if the plan shows that it has no defective type.
Without that evidence the rewrite applies, and it is right for every type. The first version accepted any bound node at the call's location
as evidence. That was wrong: a folded constant has the location but not the operand types, so a constant `date_diff` in an argument lost
its guard. No existing test noticed, and neither did DuckDB's queries.

**One rule for each defect costs a parse and a bind for each change.** With three date rules and a `DESCRIBE` after each rule, a query that
four rules changed took 74 ms to plan, against 46 ms in 0.3.0. So the date rules are one rule, and the pipeline compares the first and the last
version's columns. It describes the versions in between only if those differ. The comparison found that `count(b.*)` above an outer join
had been named `count(stagewrite_row_0)`.

**Cheaper guards.** `date_diff('hour')` now subtracts epochs and calls no `date_diff` of ICU. A text-to-decimal cast first tests the text's
length, which needs no scan, because a short text cannot have more digits than the type's storage. The length alone is not enough: DuckDB
fails for `'.01e3'::DECIMAL(4, 2)`, so a failed cast takes the long path too. Always casting through `DECIMAL(38, s)` took 1.9 times the plain cast.

## Measurements

These are CPU times of the calling thread on a busy shared machine, in Europe/Berlin. Planning is `QueryPlanner.defineJob` with a cached
engine: the median of five alternating processes, each the median of 41 plans. It includes the other planner changes since 0.3.0.

| Planning | Statements | JSON parses | JSON binds | Time |
|---|---|---|---|---|
| Join and `GROUP BY`, which no rule changes | 29 to 20 | 4 to 2 | 3 to 1 | 41 to 38 ms |
| `date_diff` of two truncated hours | 37 to 24 | 7 to 3 | 4 to 2 | 91 to 58 ms |
| Three date expressions and a decimal cast | 40 to 27 | 10 to 4 | 4 to 3 | 57 to 60 ms |
| The first plan of a process, without a class archive | | | | 1,582 to 1,681 ms |

Four nested `date_trunc` calls become 1,394 characters, and their planning fell from 1,428 to 55 ms (three processes).

| Run time relative to the unguarded query, three runs | 0.3.0 | Now |
|---|---|---|
| `date_diff` of two truncated hours, 500,000 rows | 1.12 to 1.31 | 0.70 to 1.08 |
| Text to `DECIMAL(12, 2)`, 5 million rows | 1.46 to 1.63 | 1.07 to 1.29 |

The source did not shrink. Without the row-order guards, `guard` fell from 4,931 to 4,325 lines, but the nodes, readers, writer and
editor add about 4,100.
