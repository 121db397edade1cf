# A parameter lost its Unicode spaces

- **Found by:** An independent tester (a model), working on the planner.
- **Symptom:** After an apostrophe in a block comment, a value with U+3000 matched no row.
- **Cause:** DuckDB replaces Unicode spaces outside quotes before it parses, with a scanner that does not know block comments.
- **Fix:** `ParameterBinder` writes them as escape sequences. A literal of the SQL itself that would change is refused.
- **Test:** `GuardRewritesTest.parameterKeepsItsUnicodeSpaces`, `GuardRefusalsTest.refusesALiteralWhoseUnicodeSpaceWouldChange`.
