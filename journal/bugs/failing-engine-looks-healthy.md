# A worker whose engine process could not start looked healthy

**Found by** an independent tester (a model), as a lead.

**Symptom.** A worker had a full disk and no start-up cache. Its engine process exited 13 times in 24 s, and its health check answered 200 throughout.

**Cause.** A process that cannot unpack a library [exits](linkage-error-poisons-engine.md), and the supervisor replaced it at the next tick. The health check covered only the connections.

**Fix.** After three exits without an attempt, or failed starts, the check answers 503 and names the last one, and an idle worker starts the process only every 30 s.
That ends when a process has run for 30 s or a batch is staged. An attempt still starts the process at once, so scheduling is unchanged.

**Tests.** Two cases of `ProcessExecutorTest`. On processes, the same worker had 3 exits in 24 s and answered 503. It answered 200 about 45 s after its space had returned.

**What remains.** With the start-up cache, an idle engine process needs no disk space until its warm-up, and a full disk shows only when a batch fails.
