# copy replaced a backup by an unrelated table

Found by an independent tester (a model), testing the operator's tools. It was stalled while its source was dropped and created
again.

**Cause.** After a missing file it continued with the source's new head, unchecked.

**Fix.** That head, and the head after the states are read, must descend from the first.

**Test.** `ReplacedTableTest.copyDoesNotFollowSourceThatWasCreatedAgain`.
