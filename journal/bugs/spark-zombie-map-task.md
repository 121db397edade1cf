# A zombie map task changed a shuffle under a Spark write

Found by an independent tester (a model), testing the clients. A task of a failed stage attempt finished after the first write
tasks, and later ones read its output. Rows were lost and doubled.

**Cause.** `ShuffleGuard` took the order of task ids for the order in which outputs were registered.

**Fix.** A listener, `SchedulerHistory`, records each map task that finishes after a concurrent attempt, with the last task that
had started by then. The output counts as recomputed at that point.

**Test.** `ZombieMapTaskTest`.
