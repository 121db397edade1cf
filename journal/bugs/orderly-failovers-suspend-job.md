# Orderly failovers suspended a job and delayed its timeout

**Found by** an independent tester (a model) of the cluster's fixes. It was a regression of [the count of stalled terms](job-kills-coordinators.md).

**Symptom.** Nine restarts of coordinators under 30 s apart suspended a job in one long batch. After six, a job's `--timeout` was up to 35 s late for each job before it.

**Cause.** A released lease kept `stalledTermCount`, and nothing checked a job that waited for its turn to be loaded.

**Fix.** A release resets the count; a fatal error halts without a release. A waiting job is checked every second for its timeout and for an abort.

**Test.** `ClusterSimulationTest.orderlyFailoversSuspendNoJob` failed with a suspended job, and `abortsJobAtItsTimeoutWhileItWaitsForIsolatedRecovery` with a job that outlived its timeout.

**Cost.** One read a second for each waiting job.
