# A duplicate that waited behind a hung attempt blocked its batch

**Found by** a developer (a model), from a lead of an independent tester (a model) of the nodes' fixes.

**Symptom.** Two workers hung, one with the duplicate of the other's batch in its queue. The third had failed one attempt, and stayed idle.

**Cause.** A batch was duplicated again only once all its attempts had started, and a waiting one never moves to a worker that is avoided. It also used up
the share of slots for duplicates, so no other batch got one.

**Fix.** A waiting duplicate's timeout counts from its assignment.

**Test.** `SchedulerTest.duplicatesAgainIfDuplicateWaitsBehindHungAttempt` staged nothing without the fix.

**Limits.** A batch's only attempt still waits in a hung worker's queue until the avoided worker has staged the duplicate of the hung attempt. The tester saw 183 s.
