# After SIGTERM, the planning process failed every UPDATE

**Found by** an independent tester (a model).

**Symptom.** The process stayed alive, and each `UPDATE` failed with `NoClassDefFoundError`.

**Cause.** A child process survived signals by blocking in a shutdown hook. During a shutdown no hook can be added, and Iceberg's `ThreadPools` adds one in its initializer.

**Fix.** Child processes start with SIGHUP, SIGINT and SIGTERM ignored, which the JVM keeps, so no shutdown begins. That also covers their start-up. It costs one `exec` of bash.
`sun.misc.Signal` was not used, because it is an internal API.

**Test.** `ChildProcessesTest.plannerLoadsClassesAfterSigterm`.
