# Steady losses on 600 workers

## Problem

One machine cannot show how losses interact on 600 workers, and a cluster run is too expensive to repeat. `bin/benchmark loss-simulation` therefore runs the real
scheduler with modelled workers in simulated time. Its job has the nine stages of `benchmarks/large/surcharges.sql` at 1 TB, with batch times derived from
[the run on 24 workers](terabyte-run.md). The store is never a limit in it, and a new worker is as fast as an old one. **Every time on this page is simulated.**

When a quarter of the workers left during the job, half of them with notice, it took 339 s in place of 219. The merge after the join took 112 s in place of 8.
A worker was killed every 3 s, and recomputing a join batch took about 20 s, because it needed lost scans itself. So some producer was always lost, and every merge batch waited for one.

## Options

| Variant, each added to the one before unless it says otherwise | Time added by the losses |
|---|---|
| As it was: a slot waits with one incomplete input | 55% (one seed) |
| A slot waits with up to 400 MB of incomplete inputs | 41 and 46% |
| After two losses, a batch that reads single copies replicates its output | 10, 13, 14 and 14% |
| In place of that, every batch replicates after two losses | 8 and 12% |
| The third row, and an attempt with kept input is not moved to an idle worker while data is lost | 18, 19, 19 and 20% |

The third row was chosen. The fourth would send 550 GB more through the store, whose cost the simulation omits: about 80 s on 250 one-core nodes (calculated).
The last was my first guess, since a moved attempt fetches again and meets new losses. Waiting behind a long batch costs more.

What remains is about one batch for each long stage. The join and the write have two rounds of 12 to 15 s, and a loss in the last round repeats a whole batch after it.
