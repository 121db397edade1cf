# Each reference to a sorted CTE broke its ties anew

**Found by** an independent tester (a model) of the core.

**Symptom.** `(FROM ranked LIMIT 100) UNION ALL (FROM ranked OFFSET 100)` lost 84 of 3,000 rows, and repeated 84.

**Cause.** The planner shares a CTE's unsorted rows, and each reference sorts them. DuckDB's `cte_inlining` can copy a sort too.

**Fix.** `QueryTranslator` appends the CTE's columns to its sort keys. `CteInliningGuard` counts sorts among the operators that must not be copied.
Rows that compared equal in every column (collated text, or one day and 24 hours) still tied, and 4 of 3,000 were lost. So the last key is a hash of the columns' text.
**Cost:** a reference that reads the order carries all the CTE's columns, which are also cast to text; not measured.

**Test.** `CorrelatedOrderTest.referencesToASortedCteBreakItsTiesAlike`. `referencesToASortedCteOrderEqualValuesAlike` has the equal values. All five cases failed without the fix.
