# A Spark write can mix a checkpoint with a new computation of its source (open)

- **Found by:** the project; it was a known issue.
- **Symptom:** One half of a random split is a checkpoint, and the other is read from a persisted RDD that has lost a partition. The version lacks some rows, and has others twice.
- **Why it stays open:** A checkpoint truncates its lineage, so the write's plan is that of a union with an unrelated checkpoint. The connector is first called at `save`, when that link is gone.
  It could only refuse every query that has both a checkpoint and an RDD or a random function, including correct ones. Spark itself returns the same mix to `collect`.
- **Test:** `CacheRecomputationTest.knownIssueCheckpointAndItsSourceAreOneComputation` expects the failure.
