# Concurrent transfers exhausted a store node's memory

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With `-Xmx1g`, 2,400 concurrent uploads hung three nodes for minutes, and 300 slow downloads through a node outside the key's group ended it.

**Cause.** Each upload holds chunks of direct memory on three nodes, and each such download two heap segments of 2 MiB. Nothing bounded their number.

**Fix.** `UploadLimiter` refuses a body before it takes a chunk, with separate limits for clients and peers, so that clients cannot starve replication.
A queue was rejected: Vert.x buffers the body of a paused request on the heap. `SegmentLimiter` gives further reads segments of 128 KiB, and then refuses them.

**Cost.** With `-Xmx1g` a node of a replicated store answers 503 beyond about 250 concurrent uploads, where about 370 had passed. Clients retry.

**Tests.** `UploadLimitTest` and `TransferLimitTest`; without the limits no transfer was refused. On real nodes, 725 of the 2,400 uploads got 200 and the
others 503, and all 300 downloads got 200 (beside another load, up to 26 timed out). No upload permit was lost in 3,000 aborted transfers.
