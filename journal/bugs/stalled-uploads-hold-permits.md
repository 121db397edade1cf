# Stalled senders blocked every large upload for 5 minutes

**Found by** an independent tester (a model) of the store's fixes, as a regression of [the upload limit](concurrent-transfers-exhaust-memory.md).

**Symptom.** After three workers lost their link without a reset, every upload above 64 KiB got 503 on all nodes. A job of 3 s took 298 s.

**Cause.** An upload kept its `UploadLimiter` permit until the connection's idle timeout.

**Fix.** While a node has no free permit, or it or a replica has refused an upload within 3 s, it closes the uploads that have received no byte for 5 s.
That frees their permits on the replicas too. The time comes from `TCP_INFO`, because the receive watermark hides a slow sender's bytes, and excludes the node's own pauses.
Replicas abort nothing themselves: they receive whole chunks, so they cannot tell a slow client from a stalled one.

**Cost.** At the limit, a sender that pauses for 5 s must retry. Slow senders keep their permits. Those of a lost store node were [fixed later](lost-node-holds-permits.md).

**Test.** `StalledUploadTest`. Without the fix, the stalled connections of both tests stayed open.
