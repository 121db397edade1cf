# Moving exchange data off a worker

## Problem

A worker that got SIGTERM exited within 2 s and discarded its exchange objects, although it had 30 s of notice. With half of 12 workers leaving,
87 batches ran again. The same objects could not make room for a batch either: on a disk of 450 MiB a window failed to spill, and its job stopped,
while the same job committed with `--exchange replicated`.

Both need one operation: copy an object to the store, and let readers find it.

## How readers find the upload

| Option | Verdict |
|---|---|
| A new key and a location hint, as after a recomputation | Two writes for each object. The uploader needs the job and the batch's record, and the object of a losing attempt could overwrite a valid hint. An evicted file could be deleted only after every reader knew the hint. |
| The coordinator assigns uploads as attempts | It knows what is needed, but a batch that lacks space would wait for it, and a failover would use up the notice. |
| Copy to another worker | Keeps reads merged, but that worker may be the next to leave, and its disk may be as full. |
| The key follows from the name: the object's name and `.cached` | Chosen. That is already the name of a stored object whose cached copy is on this worker, so an upload turns one existing kind of object into another. |

A reader whose worker lacks the file, or refuses the connection, tries that key. It does not once the coordinator has declared the worker lost,
because every process would then send one failing request for each object of a killed worker. So a worker reports its uploads, and the
announcement of its loss says that it has some. A successor lists the stage's prefix; a stale listing costs a recomputation.
Readers verify the record's checksums on every copy, so rule 13 is unchanged.

At first each upload was announced as a replacement, and only a drain reported them. In a simulation, 300 of 600 workers leaving at once then cost 4.3 million
announcements, about 1 GB from the coordinator. An upload now costs the other workers nothing, so evictions are reported too, every second.

## Disk reservations

The documented need is six times a batch's size, but most batches spill nothing. Reserving that much would send the exchange of every worker with a
modest disk to the store. A batch therefore reserves what is certain, its fetched input and its output, and a batch that fails for lack of space evicts
everything and runs again on the input that it has fetched. That reservation lasts for the job, since its next batches are alike.

Two details were not obvious. An upload maps its file, and a deleted file keeps its blocks until the mapping is collected, so eviction truncates it;
a lock keeps the worker's other process from mapping it meanwhile. DuckDB's spill limit is fixed when an engine starts, so the repetition needs a new engine.

## Timeouts

A fixed 25 s would cut off the upload of 25 GB under two minutes of notice. Uploads therefore continue while one finishes in every
`--drain-timeout`, and each is reported with the next heartbeat, so the platform's SIGKILL loses only the rest.

## Measurements

A scan, a join and an aggregate of 80 million rows on 8 workers of one slot, once each on a loaded machine. Every result equalled DuckDB's.

| Fault | Before: seconds, CPU seconds, extra attempts | After |
|---|---|---|
| None | 14.1, 99, 0 | 15.4, 108, 0 |
| One worker replaced after SIGTERM in the middle of the job | 19.6, 136, 82 | 14.4, 102, 0 |
| SIGTERM every 5 s | 23.6, 157, 132 | 15.0, 119, 3 |
| Half of the workers, late in the last stage | 16.6, 118, 28 | 18.3, 119, 2 |

The last row shows the price: with so little of the job left, uploading every unreleased stage cost as much as recomputing. Workers exited 1 to 4 s after the signal.
Half of that input passed 2.0 GB of exchange data through two workers with disks of 200 MB, without a failed attempt.
