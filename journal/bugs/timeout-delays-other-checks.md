# A timeout in planning made other jobs' checks wait

**Found by** an independent tester (a model) of the cluster's fixes. It was a regression of [the cancellation of planning](timeout-while-planning.md).

**Symptom.** After one job timed out, short checks of other jobs waited behind two long ones.

**Cause.** The requests of a killed planning process were repeated two at a time in isolation, as after a crash, although the cause was known.

**Fix.** After a kill for a cancellation or a timeout, they are repeated together in the next shared process. A request's third repetition is isolated, so that further kills cannot starve it.

**Test.** `ChildProcessesTest.requestsThatATimeoutInterruptedRunAgainConcurrently` failed, because only two of three requests ran.

**Cost.** A long check can start again three times, where it did once.
