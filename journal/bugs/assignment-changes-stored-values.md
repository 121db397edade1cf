# INSERT, UPDATE and MERGE changed stored values

**Found by** an independent tester (a model).

**Symptom.** A feed's 10.25 was stored as 10.3, and a nested key that the table's struct lacked was dropped, with exit code 0. `run --mode
append` refused the same files. A `VALUES` list in parentheses was converted to its own common type first.

**Cause.** Every value went through a plain `CAST`, which rounds, and drops the fields of a struct.

**Fix.** `OriginTracer` follows each assigned value through DuckDB's bound plan. `ValueConversion` wraps the stored ones in a check, and
refuses a dropped field; all three statements use it through `Assignments`. Checking every value was rejected, because SQL rounds a computed
value on assignment, and invoices rely on that. Leaving the conversion to the writer, as `run` does, was rejected too: the clauses of a
`MERGE` need one type before the writer, and an append would widen the table. A statement whose types differ from its table's is bound once
more, and each checked value is cast there and back. Values of the column's own type cost nothing.

**Test.** `AssignmentTest`.
