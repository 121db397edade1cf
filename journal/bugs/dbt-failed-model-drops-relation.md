# A failed model deleted its table

**Found** by an independent tester (a model).

**Symptom.** A table whose model became an invalid view was dropped with all versions. By reading, a failed `sync_all_columns` model dropped columns.

**Cause.** The adapter dropped before it built.

**Fix.** A view is first created under another name. Columns are dropped after the rows are published. A view that becomes a table is restored after a failure; building under another name would need a second copy of the rows, because a table cannot be renamed.

**Cost.** Such a view is absent during the build, and until the next run if dbt is killed.

**Test.** `test_failed_model_keeps_its_relation`.
