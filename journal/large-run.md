# A terabyte on 600 one-core workers

`benchmarks/large/surcharges.sql` deduplicates and joins two inputs that are not ordered by each other's keys. `bin/benchmark large-input` writes them in shards,
and with `--expect` computes the expected row count and hash sum in shards, with plain DuckDB and no exchange. Release 0.3.0 ran 308 GB of it on 128 workers of two cores in 140 s:
8.6 MB/s for each worker core.

## Questions that one machine cannot answer

On one machine all processes share a page cache, a disk and a loopback interface, so none has a worker's real limits.

1. Does a worker with one core, 4 GiB, a 24 GB disk and a link of about 100 MB/s stay alive and reach that rate, with default options? Does a store node with one core?
2. Over such links, what does the merge stage cost, and what does it save when workers are lost?
3. Do 600 workers cause false losses or takeovers?

The first two need only the large run's ratios: 1.7 GB of input for each worker, and two or three workers for each store node. So 24 workers answer them first.
