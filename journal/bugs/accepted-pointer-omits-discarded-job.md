# `repair --accept-pointer` omits a discarded job of 0.1.0

- **Found by:** an independent tester (a model) of the operator's tools. It is open, and no fix of the code was tried.
- **Symptom:** Release 0.1.0 had started a table again after a lost pointer. After the changelog's procedure, `discardedJobs` was empty, the job's rows were gone, and its retry was skipped. `verify` exits 6.
- **Cause:** `StateReconciler.findExclusion` needs the table's UUID, which a state of 0.1.0 lacks, or a retained snapshot of the job's version. Two states claim the expired version 1, and neither names its table.
- **Remedy:** The procedure takes the job ids from `history` before the pointer is changed.
- **Test:** `known-issues/accepted_pointer_omits_discarded_job.py` is expected to fail.
