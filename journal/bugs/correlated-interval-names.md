# The guard of correlated intervals matched references by name

**Found by** an independent tester (a model) of the query guards; the two missed references by the developers (models).

**Symptom.** `ORDER BY term` in a correlated subquery sorted by an inner column in place of the alias `term`, if the outer table had such an
interval. An uncorrelated subquery with that name was refused, and a lateral column's name contained `stagewrite_interval_0`. An interval that
was read through a select alias, or as `term.f()`, still saw one month for 30 days.

**Cause.** `CorrelatedIntervalGuard` wrapped every reference with the column's name, and only those, in `CASE`.

**Fix.** It wraps a reference only if qualifying it with the outer table leaves the bound plan unchanged, and never a sort key. It follows select
aliases, and keeps the names of all enclosing select items.

**Test.** `OperandTypeGuardsTest`; without the fix, the alias case returned 2 for 0.

**Cost.** One more binding for each unqualified reference with the name of an outer interval.
