# A writer's stored check showed rows of another writer's inputs

**Found by** an independent tester (a model).

**Symptom.** A check that one user stored selected from an input of another user's job. Its failure quoted the rows, and every writer of the table sees that message.

**Cause.** A check runs with the rights of the job that it checks.

**Fix.** The scope of a new check records its named user, and the check is refused an input in the job of anyone else. Omitting the rows from the message was rejected: an error in the
check's SQL, the result of a large check and its passing or failing also show data. The cost: an administrator must store a check on inputs that several users share.
Checks of earlier releases and of other engines name no user, and read inputs as before.

**Test.** `SharedTableTest.storedCheckReadsNoInputOfAnotherUser`.
