# A long IN list lost the input order

**Found by** an independent tester (a model) of the planner.

**Symptom.** With 1,200 literals and `--broadcast-limit 0`, `row_number() OVER ()` misnumbered 19,998 of 20,000 rows.

**Cause.** `LongInLists` turns the list into a subquery. The planner hashed that join like any other, and DuckDB may exchange the sides of a semi-join.

**Fix.** In a query that may read an order, the list stays a MARK join, whose sides are fixed. A MARK join to values that come from no input is
always broadcast.

**Cost.** In such a query the list no longer prunes row groups.

**Test.** `InputOrderTest.longInListKeepsTheOrder`.
