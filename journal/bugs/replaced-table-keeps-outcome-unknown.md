# `run` always exits 5 for a COMMITTING job whose catalog table was replaced

- **Found by:** an independent tester (a model) of the fixes of catalogs and inputs. It is open.
- **Symptom:** Every repetition reports an unknown outcome, and advises both for and against another job id.
- **Cause:** [An earlier fix](published-job-exits-as-invalid.md) reads the head only for a COMMITTED job.
- **Tried and undone:** Exit code 2 if the table is missing or has another UUID. Another tester renamed the table after the catalog had applied the commit; the advice to use another job id then doubled the rows. Under the former name, a renamed table looks like a dropped one.
- **Tests:** `known-issues/replaced_table_keeps_outcome_unknown.py` is expected to fail. `UnknownOutcomeTest.resendOfCommittingJobHasUnknownOutcomeAfterItsTableWasRenamed` failed with the undone change.
