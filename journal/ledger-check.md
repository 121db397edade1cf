# Checking statements, refreshes and maintenance against a ledger

[The promise check](promise-check.md) did not cover merged exchanges, refreshes, `UPDATE`, `MERGE`, `ALTER TABLE` or automatic maintenance.
Its model of a table is a set of row groups, which cannot express a change of single values. A second model now runs in the same test.

## Design

- A ledger is a map from id to row, and each statement has a Java form. Conditions test amounts that other statements change, so two racing
  statements rarely commute. Rule 18 promises the rows that a statement gives on the head, so the checker replays the statements in version order.
- Each statement is repeated under its job id until its outcome is known, so the model needs no branches for unknown outcomes.
- An automatic compaction can expire before a client sees it. The checker takes any version without a known job for a compaction, and the next read tests that.
- A report's input version is not taken from its plan. It must be one from the last that was visible at the job's start to the last whose statement had begun at its end.
- `stagewrite.size-scale` on the coordinators would have changed the exchanges of the older load, and a second cluster would have doubled the test's time.
  The client opens one kind of job with that property instead, and the cluster resumes it.
- The first version waited under load for an automatic compaction. Maintenance visits one table at a time at the lowest priority, so that took minutes.
  The test now waits for it after the writers have stopped.
- The kernel had no queueing discipline that drops packets. A partition is therefore a set of blackhole rules for a process's ports, in a private network namespace.
  A new connection works until the next poll, so a node that is cut off reconnects briefly.

The load deleted `extra.parquet` before a restart, and a paused store could apply a timed-out upload of it afterwards. The file is now replaced by one
without rows. The upload is create-only, so it can no longer apply.

## Planted defects

Each defect was compiled into the product by itself, and the short form of `PromisesTest` ran with seed 1 until the checker reported it, or for six minutes.
Other work overloaded the machine, and six minutes were about 60 statements.

| Mechanism | Defect | Reported as | After |
|---|---|---|---|
| Merged exchange | A consumer omits the last merge batch | A report that no ledger version gives | 197 s |
| Refresh | Removed files are ignored if files were also added | A report that no ledger version gives | 325 s, in the second run |
| Deletion vector | The last position is one too low | A version with the right row count and another checksum | 139 s |
| Statement | Any rewrite commits over a rival's new files | A deleted row group that survived, in the older load | 163 s |
| `ALTER TABLE` | A rename drops the column and adds another | A version with another checksum | 106 s |
| Automatic maintenance | Expiry keeps one version too few | A version that expired too early | 139 s |

The check missed two defects at first.

- The refresh defect changed no result, because every account kept a row in some added file. `DELETE` now also removes whole accounts.
- The statement defect first applied only to `MERGE`, and passed two runs. The first guess, too few racing inserts, was wrong: an inserted id never equals
  one of a `MERGE`'s source, so the two commute. This load therefore does not test that a `MERGE` conflicts with an insert of its key.

## Long runs

All ran with `stagewrite.partitions` on six cores, which other work shared. None reached the final audit, so they do not check repeated job ids or reclamation.

| Commit | Seed | Second ledger | Faults | End | Wrong rows or lost commits |
|---|---|---|---|---|---|
| 2e578f93 | 2 | 20,000 rows, beside the large jobs | 3 | A table had no commit for four minutes (3 below) | None |
| 2e578f93 with the fix of 3 | 3 | 1,050 MB | 3 | Storage limit | None |
| 84ee8193 | 3 | 1,050 MB | 3 | Storage limit | None |
| 84ee8193 | 4 | 1,050 MB | 11 | Storage limit, at 3.6 GB on each store | None |

The last run had 260 committed jobs and 4,577 reads. Its large ledger had 2 million rows, 24 versions, two incremental refreshes and one job with merged exchanges.
Automatic maintenance visited that ledger once in 12 minutes, and never compacted it. It handles one table at a time, and every failover restarts its round.

## Found

1. [Automatic compaction took the whole table for the size of its rewrite](bugs/compaction-estimate.md).
2. [A rewrite erased a column that a rollback had restored](bugs/rewrite-erases-restored-column.md). Reading found it; the ledgers have no rollback.
3. [A job waited for a silent worker while other jobs ran](bugs/silent-worker-holds-share.md).

Expiry does not keep the version with which a running refresh compares its input, so the checker allows a report to lose a file. It allows that for no statement.
