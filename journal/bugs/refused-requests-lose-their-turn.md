# A refused request queued again behind all later ones

**Found by** a developer (a model) in [the overload table](../store-overload.md#the-overload-table), where one request waited for 160 s. A tester (a model) found that a slow client delays the others behind its address.

**Cause.** The client's pacer and the node's transfer window both ordered attempts, not calls. The window also knew a client only by its address.

**Fix.** The pacer sends the call that started first. A large transfer states its client's id and how long it has waited, and a free slot goes to the oldest call among the clients with the fewest transfers.

| Row, at 50 times the load | Longest request before; after, s | MB/s before; after | One turn of all threads, s (calculated) |
|---|---|---|---|
| One object of 4 MiB, 100 Mbit/s | 91; 51 | 33.9; 35.6 | 24 |
| 60 kB writes, 40 Mbit/s | 42; 34 | 3.9; 3.7 | 6 |
| One single copy of 4 MiB, 100 Mbit/s | 109; 104 | 12.2; 10.1 | 75 |

Each is one run of 70 s, or 40 s in the last row, on a machine whose load average was over 100.

**Tests.** `RequestPacerTest.oldestCallIsNextEvenIfAnotherWaiterIsInterrupted`, `TransferWindowTest.freeSlotGoesToCallThatWasRefusedBefore`, `ClientFairnessTest`. Each fails when its part of the fix is undone.

**What remains.** The small writes of different clients have no order, because a node refuses them without a queue. Nor have transfers that wait at different nodes for one link.
`OverloadTest.knownIssueNewSmallWriteOvertakesRefusedOne` shows the first.
