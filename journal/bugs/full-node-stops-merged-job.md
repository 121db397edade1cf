# One nearly full store node stopped a merged job

**Found by** an independent tester (a model). Five of six nodes had 1 GB free, and one filled during the merge. Four of nine jobs stopped after four failures of one batch, each with HTTP 507.

**Cause.** A [single copy](../merged-copies.md) has one possible node, and only a slow upload got another name. A node refuses a body that would leave less than its reserve, but gives up leadership
only below the reserve. So a filling node keeps its keys, and its empty backlog makes writers prefer it. `--exchange single-copy` had the same gap.

**Fix.** A 507 ends an upload that may be abandoned, as a slow node does. A merged object then takes another name, and an ordinary single copy is replicated.

**Tests.** `LoadedNodeTest.uploadToFullNodeEndsWithoutErrorIfItsPayloadAllowsThat` and `CopyPairTest.ordinarySingleCopyIsReplicatedIfItsUploadIsAbandoned`.
