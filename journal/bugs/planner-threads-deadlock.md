# Resumed jobs with large checks deadlocked planning

**Found by** an independent tester (a model) that checked histories of client requests.

**Symptom.** With 32 staged jobs resumed together, no job of any table was planned.

**Cause.** A resumed job that was complete ran its checks on its planner thread, and a large check's own job needs such a thread.

**Fix.** `ManagedJob.finishJob` runs the checks and the commit as a task of their own.

**Test.** `SubmissionOutcomeTest.plansJobWhileResumedJobsRunTheirChecks`.
