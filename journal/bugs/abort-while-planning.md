# `job abort` missed a job that was being planned

**Found by** an independent tester (a model) that acted as a user.

**Symptom.** `job abort` said that the table had no such job, which then overwrote the table. During a check, an abort was noticed only when the check ended, and `--no-commit` then reported `staged`.

**Cause.** The command read only the store, where a job has no state until it is planned. A coordinator did not read the state of a job that was committing.

**Fix.** Without a state, the command asks the coordinator, which creates an ABORTED state, so the plan can never be opened. The state is also read during checks, and before `staged` is reported.

**Test.** `SubmissionOutcomeTest.abortsJobDuringPlanningOrCheck`.
