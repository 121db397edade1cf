# Checking rollbacks, drops, restores and repeated scripts

[The ledger check](ledger-check.md) covers statements, `ALTER`, refreshes, deletion vectors and automatic maintenance under faults. It has no rollback, drop, copy,
repeated script after those, or other engine. The five worst table bugs of release 0.4.0 each needed one of them.

## Design

- `LifecyclePromisesTest` reuses the ledger's statements, model and independent reader. The expected content of a snapshot is a list of statements, so a rollback or a restore selects an earlier list.
- It runs in one process. These bugs need an exact order of two operations, which random faults on a cluster rarely give. Here a job is staged before its rival runs,
  or a store holds a process at a seeded write while its rival runs.
- Each of three rounds runs every action once, in a seeded order. The seed fixes the actions and the index of the stalled write, but not the order of one job's parallel requests.
- Adding these actions to `PromisesTest` was rejected: its checker relies on version numbers that never repeat, and a planted defect takes it minutes.
- Automatic maintenance stays in `PromisesTest`. This test calls the same compaction, expiry and cleanup directly.

## Undone fixes

Each fix was disabled by itself, and the seeds ran from 1 until one failed. A path table's history has 45 actions, and a catalog table's 12.

| Bug | Edit | Seed and action | Reported as |
|---|---|---|---|
| A rewrite erases a restored column | `RewriteChecker.mayHaveValues` returns false | 1, 11 | Another checksum |
| A stalled `DROP` hits the next table | The marker's drop count is ignored | 1, 32 | The table has no pointer |
| Two snapshots share a number | `JobPlan.isBaseSnapshot` compares numbers | 1, 7 | The commit passes the conflict check, and fails only at the later balance of its rows |
| A repeated script hides a rollback | `describeEarlierRun` trusts the record | 1, 37 | Success in place of `JOB_UNDONE` |
| `gc` beside `copy` deletes live files | `TargetNames` ignores the target's head | 1, 16 | The copy lacks a data file |

The first version missed the first bug in all three seeds. Only every second column change was a drop, and the column had values in few rows.
That action now always drops a column that has values in every range.

The unchanged code passes seeds 1 to 3. Not covered: `query` on a replaced table, and `CREATE TABLE IF NOT EXISTS` in a catalog, which have tests of their own.
