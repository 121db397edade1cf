# Spark skipped another query under a committed job id

A known issue of 0.2.0. An independent tester (a model), testing the clients, found a further form: other directories below one
parent. A loop that appended two days under one id lost the second, and reported success.

**Cause.** The signature held only kinds of operators and common directories, and lived in the plan, which cleanup deletes.

**Fix.** `QueryDigest` hashes every field of the analyzed plan except seeds, generated ids and parallelism. The digest is one of
the job's options, whose hash stays in its state. What cannot be compared differs. A state without a digest is compared by the old
signature.

**Cost.** A true retry is an error if it has a new literal, a changed function class, a checkpoint or a shuffled RDD. Local rows
and captured broadcasts are hashed once on the driver. The connector of 0.2.0 refuses a job id that a later one has used.

**Test.** `ReusedJobIdTest`. Three tests asserted the bug, by retrying with another literal or function:
`WriteRulesTest.refusesAnotherQueryUnderACommittedJobId`, and `doesNotRunTheQueryOfACommittedJobId` and
`publishesOnceIfAPausedDriverResumesAfterItsRerun` of `ConnectorTest`. They now retry the same query, and the first requires a
refusal of the other literal.
