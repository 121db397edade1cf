# An inferred type changed the text of a feed

**Found by** an independent tester (a model).

**Symptom.** `INSERT` and `MERGE` stored `12E3` as `12000.0` and `13.01.2027` as `2027-01-13` in `VARCHAR` columns. A change feed that
deleted account `123` also deleted `0123`.

**Cause.** Types were inferred without regard to the statement. DuckDB then cast the number back to text, or cast the table's key to a
number.

**Fix.** `TextRetyper` finds the inferred columns and fields that are assigned to text or compared with it, and the plan reads them as
`VARCHAR`. Refusing them all was rejected, because a feed of postal codes would need an option. A column that the statement also uses as a
number is refused with both options, since `max(code)` would silently become a comparison of text. A query over a text input is bound once
or twice more.

**Test.** `AssignmentTest`.
