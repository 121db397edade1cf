# A column that was read as text changed its other uses

**Found by** an independent tester (a model), before a release.

**Symptom.** `payload.status` was stored with quotes beside a `JSON` column, `payload.error IS NOT NULL` held for JSON's null beside a `->>`, a
join lost the match of `10.5` and `10.50`, and 10 sorted before 9. In 0.4.0 too, `CAST(code AS VARCHAR)` respelled a code, the JSON string `"123"`
became a number, and `greatest`, `UNPIVOT` and `coalesce` rounded a stored value.

**Cause.** `TextRetyper` changes a column's type for the whole statement, but `OriginTracer` reported only some of its uses. It also took a cast
to text, and any choice with a computed branch, as computed. `JsonShape` counted the keys of a nested map against its whole column.

**Fix.** The tracer also reports field accesses, order keys, group keys and equalities, and one function, `hasConflict`, decides whether a new
type changes any of them. Such a statement is refused with the option, unless the sample shows that the inferred type prints the same text.
Reading the column twice, as text and typed, was rejected: it needs a rewrite of every reference, through stars and subqueries. The cost is
a refusal of some statements that 0.4.0 ran. A choice keeps the origins of all branches, and is checked unless no stored one can be rounded.

**Test.** `AssignmentTest`.

Two checks of that change were slow too. Plain numeric text now skips the comparison of its digits, and `JsonNumberGuard` guards a chain of
lookups once, as one path (`JsonNumberGuardTest`).

**One part was undone.** A number that was cast to text or concatenated, and then assigned, was also read as text. A further independent tester (a model) showed three new wrong results from that:
`CREATE TABLE AS` and `MERGE` computed different keys from one expression, a label split the groups of its column, and a label changed another column's hash.
Those are worse than a respelled code under an explicit cast, which stays open as `selected_cast_respells_code`. `AssignmentTest.textOfANumberIsTheSameInEveryStatementAndKeepsItsGroups` replaces the test of that part.
