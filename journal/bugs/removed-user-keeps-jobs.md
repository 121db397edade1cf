# The jobs of a removed user kept their rights

**Found by** an independent tester (a model).

**Symptom.** A job continued to read and committed after its user had been removed from the users file.

**Cause.** Only requests were compared with the file. A job has the rights in its plan.

**Fix.** Each second, and before the commit, the coordinator checks that the user who submitted the job still has all rights of the plan, as a resumption does. Otherwise the job stops.
It is not aborted, so a wrong edit of the file loses no staged batch. The cost: removing a right that the job does not use also stops it.

**Test.** `SharedTableTest.jobOfRemovedUserStopsAndStaysOpen`.
