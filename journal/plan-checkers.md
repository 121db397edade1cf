# Plan checkers

## Problem

Only the batches' coverage was checked, and one stage was exempt by the text of its description. A wrong belief of the planner about
where rows are would have published wrong rows.

## Options

| Option | Result |
|---|---|
| Parse each stored stage's SQL, and derive its needs | Not built. It needs an engine wherever a record is read, and one more parse for each stage |
| Let the planner mark its partial operators | Not built. The checker would trust the code that it checks |
| Derive the properties from operators and read modes | Chosen |

## Decision

`DistributionChecker` and `OrderingChecker` run on the operators before they are printed. The first treats every grouping whose keys are
not provably in one batch as partial, and requires a later operator of the same type and keys. It checks a stage again for each broadcast
that a stage record may choose. `StageChecker` needs only stored types, so it also runs when a job resumes, and when a stage record is
written or read.

The checker needed three facts that the planner uses without stating them: a hash bucket is determined by its operand; the unsalted rows
of a salted exchange are partitioned by the other keys; and a deduplication joins a batch with itself. Its first version also refused the
`DISTINCT ON` that the planner puts before a broadcast `ASOF` join, which may keep any row.

It does not check that a broadcast side is deterministic, or the stages that `LayoutPlanner` and corrections write as text.

## Cost

The two operator checks took 0.5 ms of the graph planner's 42 ms, as the mean of 1,500 random queries, and refused none of them. For
TPC-H they took 1.8 ms of 101 ms. Both are single runs on a shared machine.
