# A cancelled attempt kept its slot while the store did not answer

**Found by** the developers (models), in a fault test with a full store node.

**Symptom.** The worker killed its engine process, with other jobs' attempts.

**Cause.** Without heap for a background upload, the compute phase sent the requests itself, and a request is never interrupted.

**Fix.** It waits for them cancellably.

**Test.** `StalledUploadTest`.
