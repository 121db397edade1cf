# A job was reported as committed although its catalog table might lack its rows

**Found by** an independent tester (a model).

**Symptom.** `job status` and `progress` said `COMMITTED` after another engine had rolled the version back and expired it. `progress` also did so after the table was dropped and created again.

**Cause.** Only `run` asked whether the ancestry is known. The coordinator took the refusal for another table's UUID for an unreadable store, and answered from memory.

**Fix.** `progress` by job id applies both checks of a new submission, and the status page omits a replaced table's jobs. `job status` and `job list` show `ROLLBACK_UNKNOWN`, since a list cannot refuse one job.
A submission still gets the commit that it made itself. The cost is a further load of the table for `progress` of an ended catalog job.

**Test.** `CatalogOutcomeTest`.
