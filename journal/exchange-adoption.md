# Adopting the stored exchange objects of a lost worker

## Problem

In [the job of 1 TB with failures](terabyte-run.md#with-failures-the-job-did-not-finish), every consumer read a short range of every object that a lost worker had in the store.
The [caches of each process](bugs/large-stored-objects-flood-store.md) do not help 600 workers that read a few ranges each. Every worker also wrote the same marker for each worker that it could not reach,
and polled for its own marker in every stage.

## Options

| Option | Verdict |
|---|---|
| Every worker copies the object | The existing cache. Requests and bytes grow with the workers |
| The coordinator assigns one adopter for each lost worker | It would read gigabytes over one link while every consumer waits, and the objects that a draining worker writes name no worker |
| The coordinator assigns a copy of each object as an attempt | One announcement for each object and worker, which [cost 1 GB](exchange-eviction.md#how-readers-find-the-upload) for uploads, and state that a failover loses |
| Readers hash the object over the stage's other holders | Needs no message, but has no candidate once all producers were replaced |
| **Readers hash the object over a list of live workers, and ask the first to copy it** | Chosen. Nothing is stored, and nobody copies an object that is not read |

The copy's name is the object's, followed by the adopter's address. So it is served, evicted and deleted like any file of that worker, and a reader's ranges of one adopter share a request.
A reader asks for the adoption only after that request has missed. It verifies the record's checksums as for any copy, and goes to the next adopter after a mismatch.

- **A failing store must not bring the flood back.** An adopter whose read is unanswered repeats it, and its readers wait. They cannot tell that from an adopter with a broken link,
  so they also ask the next one after 10 s and the transfer's time at 10 MB/s, and each further one after twice as long. That took 84 s when three of six workers were cut off from the store,
  so an adopter that receives nothing has 5 s, which double from the fourth. An outage of five minutes involves eight adopters.
- **The list has at most 256 workers,** and changes at most once a second, because every worker gets all of it. Those are the lowest instance ids, so a successor selects the same.
- **Reports of an unreachable port go through the coordinator,** with the next heartbeat. A lost worker now costs the store no request.

## Measurements

One loaded machine ran ten workers of one slot and one store node, behind a proxy that counted requests. The job groups 24 million rows by 3 million keys with `--batch-size 2MB`.
The faults began with the consumers' stage. Each line ran once before and after, and every table equalled DuckDB's result.

| Fault | Reads of stored objects: before, after | The most for one object | Requests for markers | Seconds after the fault |
|---|---|---|---|---|
| Two workers killed; the stage is replicated | 1,608; 27 | 109; 1 | 46; 0 | 9.6; 6.2 |
| Two workers drained | 1,496; 27 | 100; 1 | 46; 0 | 9.6; 11.6 |
| Two killed; 4 s later one more, and one paused | 3,590; 66 | 107; 2 | 53; 0 | 14.8; 18.6 |

The times vary more between runs than between the builds. `AdoptedReadsTest` has 600 readers and 64 adopters on a simulated clock: one read for each object, and one more for each adopter that is lost.
`WorkerExchangeTest.storedObjectsOfALostWorkerAreReadOnce` counts the reads of a job. This was not run on many machines.

## Limits

- An adopter's copies take at most a quarter of its free space. If three adopters refuse an object, or no worker has mode `workers`, every consumer reads the store as before.
- The first reader of an object waits for all of it, and 5 s for each adopter that cannot reach the store. With two of eight workers killed and three cut off from the store, the job above took 24 s after the fault in place of 6 s.
- A paused or slow adopter costs each reading process [one deadline a minute](bugs/slow-adopter-stalls-consumers.md).
- While the coordinator is of release 0.4.0, there are no adopters, and an unreachable worker is not told to use the store.
