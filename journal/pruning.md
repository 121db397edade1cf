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
