# Combined key ranges lost or doubled rows

**Found by** an independent tester (a model) that reviewed the code.

**Symptom.** `GROUP BY shipment_id` over 112 million ordered events, with default options on 4 slots, published 1,050,000 of 1,120,000
groups and exited 0. Other sizes published groups twice. Joins and deduplications by the same key were wrong too.

**Cause.** `KeyRangePlanner.splitTail` orders the last key ranges by size. `BatchCombiner` took consecutive batches for adjacent ranges,
and merged them from the first lower bound to the last upper bound. No test reached it, because it needs ranges of 80 MB.

**Fix.** Two key ranges are merged only if one ends where the other starts. They also stay apart if the input lists a file twice, which
the merge would have read once (found by reading).

**The class.** `BatchTiling` checks that key ranges, file parts, exchange ranges and passes cover their domain once. It runs after the last
planning step, when a stage record is decided or loaded, before a batch's passes, and on a stored plan: at a resume, a takeover and
`job commit`. So an open job of 0.2.0 with bad ranges is refused, with `--restart` as the remedy. A worker does not check the whole
plan, since it reads only its own chunks. A program that calls `Committer` itself on such a job is not stopped.

**Cost.** A resume, a takeover and `job commit` read every chunk of the plan once more.

**Tests.** `InputSizeTest` plans 60 seeded inputs of 1 MB to 40 TB on 1 to 6,000 slots, and marks every run of keys that a batch reads,
without `BatchTiling`. It also executes three plans of 2.8 to 4.4 GB with default thresholds, on run-length encoded files that are
computed on demand. Before the fix, 10 of the 60 plans and all three results were wrong. `BatchTilingTest` covers the check.
