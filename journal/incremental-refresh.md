# Incremental refresh

**Problem.** A nightly query over all history rewrites rows of which about 97% are unchanged. A lookback avoids that, and loses
late rows. We wanted the rows of a full run, for a tenth of the work, and never a stale row.

**Design.** A refresh replaces the rows whose key is in a superset of the changed keys, by the user's own query restricted to those
keys ([manual](../docs/refresh.md)). The affected keys, the restriction and the query are one tree of ordinary operators, so the
stage planner, its checkers and the row change do the rest. The full run is always planned first. It supplies the table's definition,
the checks and the pinned files, and it is the job whenever a rule does not apply.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How many key columns? | One. A plan is built for each candidate, and the cheapest estimate wins | Several, as in the prototype. A second column excludes no file, and restricting an operator by a part of a key leaves incomplete groups, on which a cast can fail |
| Who skips files? | Workers, from footers, by at most 256 ranges that one stage derives from the keys | The stage record. It would need every file's bounds in the plan, and a sink that returns ranges. The price is batches that read only footers: a night of `undelivered_shipments` runs 55 of them, and takes 1.8 CPU seconds against 15.7 |
| Which conditions does a skeleton keep? | Only the filters directly on a scan, and join equalities | All. The others need more columns, and evaluate casts on rows that the query drops. Projections in a skeleton run under `TRY` |
| How is a moved parameter found? | The query is bound again with the old values and clock, and the two trees are compared | Opaque parameters, which DuckDB's constant folding and every rewrite rule would have to keep |
| Where are partial aggregates? | In one file of the job's own plan, written again by each run | A second table, or files that several versions share. Both need new rules for `gc`. The limit of 64 MB keeps the rewrite cheap |
| How does such a job publish? | As an overwrite | A row change. The result is no larger than the partial aggregates, and an overwrite needs no traceable key |
| A second cost test, once the keys are known? | None | Planning again in full. We expected scattered keys to cost 140% or more. They took 66% and 73% of a full run's CPU time, because copying rows is cheaper than computing them |

## What went wrong

- The first estimate added a key set's share of the input to a column's overlap. It reached 1 on small inputs, and then dropped a restriction
  that would have skipped most files. The shares are now combined as independent.
- A key that is not a partition key stopped at a window, so a daily total over deduplicated events read all history. The window's input is now restricted to the
  partitions that have a matching row.
- Skipping files by their directory's value is wrong for Parquet: the directory of NULL can hold empty strings. It applies only to a column that the file lacks.
- Stored keys for chains gained less than expected. A consumer of ten columns took 2.5 CPU seconds with them and 2.9 without, in one run each. `changes_since_yesterday`,
  which reads two columns, took 11.7 with them and 9.6 without, in runs whose full runs took 49 and 43. They stay for wide rows, whose cancellation is an exchange of
  whole files, but that gain is not measured.
- Planning takes more than twice a full run's time at 250,000 files, since both plans are made and every file is recorded. The first run of `top_customers` takes 147%, for its chunk column and partial aggregates.

## Evidence

`RandomRefreshTest` compared more than 650 random queries over five nights each with DuckDB, without a difference. Each of the 18 lines of `refresh_rules.txt` names a rule
that we broke in the source. The line's query then gave wrong rows within nine seeds, and the line keeps that seed. `RefreshNightsTest` ran 100 nights
of a chain of three tables with appends, deletes, deletion vectors, new columns, rollbacks, rival appends, `compact`, `expire` and `gc`. Its 300 jobs (197 incremental, 32 unchanged and 71
full) all equalled a full run.

Two further checks ran on clusters of real processes, and compared each version, as pyiceberg read it, with DuckDB 1.5.1. Neither found a difference.

- **100 nights with killed nodes,** on five small tables. 45 workers, 37 store nodes and 31 active coordinators were killed during refreshes. Rivals refreshed,
  appended, deleted, compacted, expired and rolled back at the same time. Of the 528 versions, 335 were incremental, 79 unchanged and 114 full.
- **30 queries over eight nights,** on 2 GB of Iceberg, Parquet, CSV and JSON, with one key and NULL in 30% of the rows each. The nights had late rows, rewritten and
  removed days, `MERGE` with deletion vectors, `ALTER`, a rollback, `compact`, `expire` and `gc`. Most used `--incremental=required`, since a hot key in every file makes a full run cheaper.
