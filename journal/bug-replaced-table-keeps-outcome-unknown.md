# `run` always exits 5 for a COMMITTING job whose catalog table was replaced

**Found by** an independent tester (a model) of the fixes of catalogs and inputs. It is open, and no fix was tried.

**Cause.** It is a regression of [an earlier fix](bug-published-job-exits-as-invalid.md): `OutcomeReader.classifyLoadFailure` reads the head only for a COMMITTED job.

**Test.** `known-issues/replaced_table_keeps_outcome_unknown.py` is expected to fail.
