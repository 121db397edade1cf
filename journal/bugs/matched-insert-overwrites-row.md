# `WHEN MATCHED THEN INSERT` overwrote the matched row

- **Found by:** an independent tester (a model).
- **Symptom:** A `MERGE` that inserted a new revision for each matched row succeeded, but the old revisions were gone. DuckDB keeps both. `WHEN NOT MATCHED BY SOURCE THEN INSERT` takes the same code path.
- **Cause:** `ClauseValues` and `ChangeQuery` tell an insert from an update by the clause's match, not by its action. DuckDB's parser refuses an `UPDATE` or `DELETE` without a target row, but accepts an `INSERT` with one.
- **Fix:** `RowChangeParser` refuses it. Standard SQL and Spark have no such clause.
- **Test:** The `MERGE` cases of `StatementParserTest.refusesWhatItWouldNotApply`.
