# The last listed defects of DuckDB published wrong rows

**Found by** the developers (models), in DuckDB's later tests; the unchecked plans by an independent tester (a model).

**Symptom.** Each entry of "Known defects without a guard" gave wrong values, such as NULL for `j['0']` of an object. A local query or check
whose plan DuckDB cannot serialize skipped the refusals that read the plan, which is why [an earlier one](rare-engine-defects.md) of `BIGNUM` failed.

**Cause.** Defects of DuckDB 2.0.1. `BoundPlan` required a plan only beside certain functions.

**Fix.** JSON keys (`JsonKeyGuard`), `json_merge_patch`, quarters, `TRY_CAST` of a date and `UHUGEINT` arithmetic are rewritten. `RareTypeRefusals` and
`StructUnnestRefusals` refuse the rest, with an equivalent. Every valid query needs its plan, and a folded NaN in it is now read.

**Test.** `RareDefectsTest`; 23 of its 29 cases failed without the fix, and the others are neighbouring queries.

**Cost.** A JSON key that is no constant is searched for quotes. A local query with a `BIT` or `BIGNUM` constant as an argument is refused, as a job is.

**Open: signed zeros.** A correlated subquery or lateral `unnest` still takes `0.0` for `-0.0`. The guard of intervals, which also correlates by the
value's text, took 3.5 s for 22 ms on a lateral `unnest` of 300,000 lists of 20 doubles, so it was not extended. Equal constants of either sign are merged too. A join kept both
signs when tried, and `least` and `greatest` may return either of two equal values, so these left the list.

**No defect.** `merge_join_threshold` cannot hide a faulty IEJoin from `PhysicalSettings`: DuckDB reads it only where a merge join is possible, which for a
semi-join or anti-join needs a single condition. Tables of 10 rows were planned with an IEJoin.
