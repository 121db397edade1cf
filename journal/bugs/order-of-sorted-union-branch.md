# A sorted branch of UNION ALL was sorted in each batch alone

**Found by** an independent tester (a model) of the planner.

**Symptom.** `row_number() OVER ()` above `(SELECT ... ORDER BY n) UNION ALL SELECT total` misnumbered 1,199,999 of 1,200,001 rows.

**Cause.** `StageDistributor.planSetOperation` ignored the order of a branch, so its `ORDER BY` was printed inside the divided stage.

**Fix.** `OrderedUnions` finds the unions whose order reaches an operator that reads it. One batch sorts each of their sorted branches.

**Cost.** Such a branch is subject to the limit of 8 GB for one batch. Other unions are planned as before.

**Test.** `InputOrderTest.sortedSubqueryKeepsItsOrder`.
