# The API's `DELETE` ignored its `sql`

**Found by** an independent tester (a model) of the clients.

**Symptom.** A request with `sql` and `where` deleted every row of `where`. `COMPACT` reported success without writing the query's rows.

**Cause.** `QueryRequest.checkMode` did not compare `sql` or `inputs` with the mode.

**Fix.** Both modes refuse them.

**Test.** `SubmissionOutcomeTest.refusesSqlInModeThatIgnoresIt`.
