# The JSON guard refused aliases and group keys in a lambda

- **Found by:** an independent tester (a model). Release 0.4.0 ran both queries.
- **Symptom:** `SELECT ['$.a'] AS paths, [d ->> paths FOR d IN documents]` was refused, because the path "must be a constant expression". A lambda that read the
  `GROUP BY` key `customer.name` was refused if the query had a dot or a subscript on JSON anywhere.
- **Cause:** The plan has no types for a lambda. So the guard took every name in a path for a column, and passed it as a parameter, which is no constant. It also split every dotted
  name and subscript to test the container's type at run time, after which the expression no longer equalled its key.
- **Fix:** `CapturedValues` resolves what a lambda reads from its query. A path is tested with its aliases expanded. A dot or subscript on a struct, list or map column stays unchanged.
  Every other container keeps the test at run time, so a lambda still cannot read a key that is itself a dot on JSON; `->>` works.
- **Tried and failed:** Also skipping a JSON lookup that the plan locates. Inside the guard of an outer subscript it lost that location, so another tester (a model) saw `[doc.items[i].price FOR i IN ...]` round.
- **Test:** `JsonNumberGuardTest.lambdaReadsPathFromAlias` and `lambdaReadsGroupKey`.
- **Still open:** `knownIssueGuardKeepsEveryGroupKey` has the keys that are still refused: a dot on JSON that a lambda, a subquery or a longer path reads, and a subscript on text in a lambda.
  The guard of [computed constants](computed-json-subscript-rounds-number.md) extended the last to `code[1 + 0]` beside an arrow; that refusal was preferred to rounded numbers.
