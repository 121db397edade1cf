# Encryption settings for the bundled store gave exit code 1

**Found by** a model that [tried bad input](../trino-and-bad-input-check.md).

**Symptom.** With `STAGEWRITE_S3_ENCRYPTION`, a command exited with the code that invites a retry.

**Cause.** The store's 501 had no specific error code.

**Fix.** A 501 for a PUT of the SDK's client is invalid input, with exit code 2.

**Test.** `AwsBehaviorTest.reportsUnimplementedEncryptionAsInvalidInput`, which got `FAILURE`.
