# A second user's write with the same job id published nothing, or stopped the first user's job

**Found by** an independent tester (a model).

**Symptom.** A write with the id, SQL and options of another user's job reported that job's version. A submission that was refused with "may not resume" stopped a running `--no-commit` job.

**Cause.** Only the plan named the user, and only the opening of a stopped job compared it. The coordinator attached to a running job, or stopped it, before any comparison.

**Fix.** The state records the user, so the comparison outlasts the plan and the version. The coordinator refuses another named user before it touches a running job, and lets the
submission wait while the job's plan is not loaded. A failed statement no longer aborts the job of another user. Adding the user to the options' digest was rejected,
because an administrator could then resume no job. States of earlier releases name no user, and behave as before.

**Test.** `SharedTableTest`.
