# Slow writes multiplied their own traffic, and caused elections

**Found by** an independent tester (a model).

**Symptom.** On links of 40 Mbit/s, 80 writers got 4.5 writes/s where 8 got 74, and three healthy nodes held 56 elections in 40 s. With syncs of 500 ms, the nodes
received 93 bytes for each acknowledged byte. With syncs of 2 s, one stall of 8 s made every later upload fail.

**Cause.** After 250 ms, `LeaderCaller` sent the whole batch to each follower, and again 40 ms after each refusal; after 1 s the followers relayed it too. A leader sent
no heartbeat while an append was in transit. After one failure the call's timeout fell to 1.5 s, and only a success raised it. The queue of writes had no bound, and kept writes whose clients had gone.

**Fix.** A slow or failed call probes the members with empty reads, and sends its batch again only on a route that has answered one. An answer from the leader that
has the batch counts as progress, for up to 20 s. A second connection carries heartbeats beside a slow append. A node refuses small writes once the waiting ones need 1.5 s,
drops abandoned ones, and sends those with `If-Match` first. Removing the repetition at the leader alone was rejected: the copies would still cross the link.

**Cost.** A call that first reaches a follower takes one more round trip. A write to a leader whose disks have stopped fails after 20 s instead of 6.

**Tests.** `LeaderCallerTest` and `BatcherTest` in simulated time, `OverloadTest.congestedLogRefusesOnlySmallWritesWithoutEtag`, and `StoreOverloadTest` on real processes.
