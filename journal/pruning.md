# Pruning through expressions, and planning 250,000 files

## One predicate

Only `column op constant` pruned, so `event_time::DATE = ...` read every file. Three filter records had four interpreters.

`RowPredicate` is AND and OR over sets of intervals. `PredicateExtractor` reads DuckDB's exported SQL, in which constants are already
folded, and inverts each monotonic function on the interval: `year(t) = 2027` becomes a range of `t`. The stored form is then free of
functions and time zones, and Iceberg's evaluators can take it.

| Alternative | Why not |
|---|---|
| Evaluate the function on each file's bounds | It needs an engine in the fetch, and cannot prune Iceberg's manifests |
| Time zone offsets from the JDK | Its rules can differ from DuckDB's, and a wrong offset loses rows |
| A fixed margin of a day | It triples what a one-day job reads |

A wrong guess: `year` is not monotonic on instants. DuckDB returns 200 for 200 BC, so that predicate also accepts all instants before the year 2.

## Key ranges without footers

Dividing by key ranges read every footer. Above 2,048 files it now uses the bounds of whole files, from the manifests or from the
footers that pinning already read. A boundary file is read twice, so a range has at least six files.

`bin/benchmark dry-run`, 20 ms for each request: seven nightly queries that use key ranges took 9 to 19 s over 25,000 files with
footers, and 1.9 to 5.5 s over 250,000 files with file bounds.

The largest remaining cost was Iceberg's decoding of manifest statistics, once for each filter and once for each key. A filter's pass now
also records the bounds of integer columns, and half as many threads decode as there are cores, which leaves room for the JIT compiler.
The two changes were timed only together, on an idle 8-core VM. The first plan of `undelivered_shipments` in a JVM fell from 12.0 to 6.4 s.
Later plans of all 13 queries take 0.8 to 3.9 s, against 0.8 to 4.0 s.

## The first plan of a JVM, again

In a trace of 7.4 s, the manifests took 1.2 s without statistics and 2.2 s with them, simulating seven batch sizes 1.4 s, the key ranges 1.0 s, and
summing and combining batches 0.6 s. The machine's speed varied by a third between these runs, which did not alternate.

| `undelivered_shipments` | First plan, s | Second plan, s |
|---|---|---|
| Before, with Flight Recorder on | 7.2 | 5.2 |
| Loops in place of a stream for each file and batch | 7.6 | 4.2 |
| The same, decoding on every core (not kept) | 7.3 | 4.2 |
| The loops, and the batch sizes simulated in parallel | 6.2, 8.5, 8.0 | 3.2, 4.6, 4.4 |

The limit of 5 s is still missed for a first plan. About half of it is Iceberg's reader, which builds and copies three maps for each file. Reading only
the filter's bounds would need a manifest decoder of our own, where a defect loses rows. It was not built.
