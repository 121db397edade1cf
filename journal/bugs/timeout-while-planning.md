# `--timeout` had no effect during planning

**Found by** an independent tester (a model) of ordinary use.

**Symptom.** A job with `--timeout 2s` planned for a minute. After an abort, the SQL of planning or a check ran on until `--planning-timeout`.

**Cause.** Limits were checked only once a job had a plan, and a call to the planning process could not be cancelled.

**Fix.** A job that is being planned is checked every second. It never aborts a stored job with other options. A cancelled call kills the planning process after 3 s.

**Test.** `ChildProcessesTest.timeoutStopsPlanning`.

**Cost and limits.** The other requests of a killed planning process [start again](timeout-delays-other-checks.md).
