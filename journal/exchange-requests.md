# One request for each worker

## Problem

On 599 workers, 80 million reads of under 1 KB took 97% of a job ([wide-exchange](wide-exchange.md)). Each consumer sent one request for each
producer. The floor for a consumer that pulls is one for each worker: 599 in place of 6,872.

## Design

- **The ranges are the request's path.** The existing signature then covers them, and the server reads no body before it has authorized a request.
- **A header lists the missing ranges,** and the body is the others without framing. The reader knows their lengths.
- **Small ranges are copied once** into pooled chunks of 128 KiB, so that they share packets. Vert.x sends only one file for each response, so a range
  of 1 MiB or more keeps its own request and `sendfile`.
- **A replicated object also gets a cached copy on its producer's disk.** Its key ends in the worker's address and `.cached`, which an earlier reader
  takes for an ordinary key, so no record changed.

The wrong guess was that the first three would do. A window's output is replicated, so its readers still sent the store one request for each producer.

## Measurements

Two windows over 24 million rows, with exchanges of 24 by 187 and 187 by 230, on 10 worker processes and one store node that shared 8 cores with other
load. Each build ran four jobs in a row, of which the first is omitted. The builds were not alternated, the load fell between them, and they differ in
other changes too, so only the store's CPU time and the fetch share are clear.

| Build | Seconds | Worker CPU, s | Store CPU, s | Fetch share of the last window |
|---|---|---|---|---|
| One request for each producer | 25.2, 20.9, 18.7 | 159, 123, 110 | 16.4, 14.7, 12.8 | 80% |
| One for each worker | 17.9, 17.5, 17.0 | 114, 107, 102 | 11.6, 12.3, 11.9 | 78% |
| And cached copies | 19.8, 12.4, 12.3 | 130, 80, 82 | 8.9, 4.7, 4.6 | 20% |

An earlier round, after a warm-up with another query, showed no gain: 16.6, 22.7 and 18.5 s.

A cached copy makes readers wait for a paused worker until its loss is announced. Two paused workers raised one run from 11.7 to 19.7 s, which
includes the 5 s that their own batches wait in any case. Small objects of narrow stages are therefore not cached.
