# One slow or half-broken adopter stalled every consumer

**Found by** an independent tester (a model) of clusters, in two ways. Both were regressions of [adoption](../exchange-adoption.md); no row was wrong.

**Symptom.** Two of four workers lost their packets above 1,400 bytes to other workers. Their data went to the store as promised, but each later job was unfinished at 90 s, and had taken 3 to 7 s before adoption.
A replacement worker that sent at 1 Mbit/s, and held no data of the job, kept a job unfinished at 70 s.

**Cause.** A read of an adopted copy had the rules for a worker's only copy: a timeout for silence alone, which any byte resets, and a probe that readmits the worker. Every duplicate attempt ranked the same adopter first.

**Fix.** Each request to an adopter has a deadline for its whole response: half of the loss timeout without its doubling, plus 1 s for each MB. A process skips an adopter that missed one for a minute.
An object goes to the store after three failed deliveries or eight tried adopters. Adopted ranges no longer share a request with the worker's own objects, and a missed deadline neither loses those nor reports the worker.

| Rejected option | Reason |
|---|---|
| The coordinator withholds slow or reported workers | It knows only the faults that batches have shown, and a new worker has run none |
| Hedge to the store at once | One slow adopter would send all readers of its objects to the store. The next adopter costs one read |

**Measured** with the tester's scripts on a loaded machine, one run each; every table was right.

| Fault | Before adoption | With the bug | Now |
|---|---|---|---|
| Later jobs beside two workers that drop large packets | 7, 3, 3 s | Over 90 s | 4, 4, 3 s |
| A replacement sends at 1 Mbit/s | 30, 21 s | Over 70 s | 42 s |
| A replacement drops large packets | 16 s | Over 70 s | 33 s |
| A replacement has 2 Mbit/s both ways | 38 s | Over 70 s | 18 s |

In the second run, 13 of 16 batches had finished after 10 s. The other three ended when they were duplicated as stragglers.

**Tests.** `WorkerClientTest.adopterThatSendsSlowlyIsExcludedForOneMinuteAndKeepsItsOwnObjects` hangs without the deadline. `AdoptedReadsTest.storeServesReadersThatReachNoAdopter` counted 64 requests, and counts 8.

**Cost and limits.** A fetch sends up to one more request to each adopter. If overload makes healthy adopters miss the deadline, which is 17.5 s for 600 workers, their objects move to further adopters and then to the store.
That was not run on many machines.
