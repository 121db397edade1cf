# `row_number() OVER ()` saw the rows after another window of its SELECT

**Found by** an independent tester (a model) of the planner.

**Symptom.** `SELECT sum(x) OVER (PARTITION BY k), row_number() OVER ()` misnumbered every row. With the two items exchanged it was right.

**Cause.** `SelectTranslator` stacked one window operator for each set of keys, in the order of the select list.

**Fix.** The calls without `PARTITION BY` and `ORDER BY` that read the order form their own operator, below all others.
A call with `PARTITION BY` and no `ORDER BY` has only ties, and one DuckDB does not give it the input order either.

**Test.** `InputOrderTest.windowWithoutKeysPrecedesTheOthersOfItsSelect`.
