# A command deleted the startup cache of running nodes

Found by an independent tester (a model), testing the operator's tools. After a JDK update, a ready coordinator failed every job
once its SQL process had ended.

**Cause.** A new cache deleted its siblings, which hold the class path of new child processes.

**Fix.** Each process holds a shared lock on its cache, and a locked cache is kept.

**Test.** `StartupCacheTest.keepsCacheOfRunningProcess`.
