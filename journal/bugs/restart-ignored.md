# `--restart` was ignored during planning or a check

**Found by** an independent tester (a model) that checked histories of client requests, and by two others.

**Symptom.** `run --restart` exited 0, and the table had rows of the inputs from before it.

**Cause.** Every restart that found its job being planned was taken for a resend. Stopping a job did not stop its committer. `JobOpener.restartJob` resumed a plan that a rival had created first, and could replace a rival's newer plan by its own older one.

**Fix.** Only an equal `submissionId` is a resend. A restart cancels the old committer, removes the old registry entry, waits for the earlier planning and takes over its clients. `restartJob` plans again whenever a rival has stored a plan meanwhile. If the old intent was already stored, the restart reports `isAlreadyCommitted`. Cost: one lease write, and the rest of the earlier planning.

**Test.** `SubmissionOutcomeTest.restartsJobDuringPlanningOrCheck`.
