# The launcher did not rebuild a source that changed during a build

**Found by** an independent tester (a model) of the fixes of the nodes.

**Cause.** The library had the time of the build's end. **Fix.** It has that of its start.

**Test.** `test_rebuilds_source_that_changed_during_build` saw one build for two without the fix.

A tester of the fix found that Maven kept a class that was written after the edit. The launcher now deletes the classes of such a build. The extended test failed before.
