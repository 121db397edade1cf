# Scaling the store and the workers

Throughput for each worker at 64 machines was 47 to 57% of that at 8 ([large-run.md](large-run.md)). The client took the
endpoints in turn, and a node forwards a request for a key that it does not hold: 5 of 8 requests with 8 nodes, and 61 of
64 with 64. A forwarded read also passes through the heap in 2 MiB segments instead of `sendfile`.

## Routing

| Option | Verdict |
|---|---|
| Redirects (307) | One more round trip for each request, an upload is sent twice, and the store would choose where credentials go. Not built. |
| The client assumes that its endpoints are in the order of `--peers` | Silently wrong for a subset or another order, and it knows no leader. Not built. |
| Each response names the groups that its node holds and leads | Chosen. No extra request, and the client still contacts only configured endpoints. |

An endpoint that has not answered yet counts as a replica of every key. A new client therefore sends about one forwarded
request to each node, and a store without the header needs no separate code. The hash exists twice, because `store` and
`core` do not depend on each other; `PlacementTest` checks that the two agree.

Small writes and HEAD go to the leader, so a group's writes share one batch. Reads and large uploads go to the replica
with the fewest active requests of this client.

## Measurements

AMD EPYC virtual machines whose processors differ by up to a factor of 2, joined by tunnels that use their CPU. The build
was "Send each request to a store node that holds its key" (`aac7d32`) with the benchmarks of `48a145c`. It had
none of the later changes to speculation, the scan, the log or the upload path.

### The store alone

Store nodes of 2 cores, and one client machine of 1 core for each. The five stores ran at the same time, on different
machines. "No" under hint is the store of `b5cd36b`. The rates are sums over the clients, for the last three runs of:

```sh
bin/benchmark deployed-store --threads 96 --runs 8 --start-time T
bin/benchmark deployed-store --threads 4 --size 36000000 --seconds 7 --runs 4 --start-time T
```

| Nodes | Hint | 1 KB conditional PUT/s | 1 KB GET/s | 36 MB PUT, MB/s | 36 MB GET, MB/s |
|---|---|---|---|---|---|
| 3 | No | 4,563; 3,620; 4,417 | 7,654; 8,277; 8,744 | 127; 134; 180 | 382; 356; 349 |
| 3 | Yes | 4,186; 4,088; 4,311 | 8,763; 9,298; 9,518 | 121; 138; 165 | 344; 356; 357 |
| 10 | No | 13,266; 12,128; 12,503 | 20,826; 20,314; 21,408 | 261; 329; 342 | 510; 557; 563 |
| 10 | Yes | 15,557; 15,487; 12,588 | 25,002; 25,695; 26,567 | 369; 491; 473 | 1,183; 1,200; 1,188 |
| 30 | Yes | 39,036; 39,517; 38,666 | 67,735; 66,254; 68,907 | 973; 1,190; 1,341 | 2,904; 2,962; 3,070 |

- Ten times the nodes give 9.3, 7.3, 8.6 and 8.3 times the median rates.
- At 10 nodes the hint alone gains 24%, 23%, 44% and 113%. At 3 nodes, where every node holds every key, it gains 12% on
  small reads and nothing else. The guess that writes to the leader would raise that store's write rate was wrong.
- Small reads were limited by the clients (94 to 97% busy). In the other loads the store nodes were 68 to 93% busy on
  average, tunnels included, and the busiest node above 90%. The large loads were still warming up.
- The store machines also ran a nearly idle 64-node store, which took about a tenth of their CPU
  and served one reader at 120 MB/s.
- A first series failed: cold clients with 96 threads on one core timed out, resent a create-only write, and took the
  412 for an error. The benchmark now reads such an object back. That happened 4 times in this series, during warm-up.

### 8 against 64 workers

Workers of 1 core, one store node of 2 cores for each worker, a coordinator of 4 cores, and 12 files of 160 MB for each
worker: `bin/benchmark deployed-cluster --batch-size 200MB --runs 4 --skip-verify`, with 4% replays, 20 polling readers
and a `gc` loop. The small cluster ran first, and its machines were part of the large one.

| Workers | Batches | First run, s | Warm runs, s | Planning, s | Extra attempts | Batches/s for each worker |
|---|---|---|---|---|---|---|
| 8 | 96 | 40.5 | 31.0, 31.4, 30.0 | 0.5 to 0.8 | 4, 4, 4 | 0.387 |
| 64 | 768 | 46.7 | 35.8, 34.4, 32.9 | 1.1 to 1.7 | 37, 37, 33 | 0.349 |

The ratio of the medians is 90%; the extreme pairs give 84 and 95%. At 64, no worker was idle in the middle of the job:
79 to 88% busy, and the rest taken by its host. The store nodes were 32 to 66% busy. Of the 3.4 s of difference, 0.6 s
is planning, and the rest is a steady rate of 25 to 27 batches/s where eight small clusters would do 29.

The earlier series had store nodes of 1 core and shorter jobs, so **the step from 57 to 90% is not the hint's alone**.
This series was not repeated without the hint. A node here used one core on average, so the earlier store was probably saturated
even without forwarding. The number of groups and their placement were not changed.

`stagewrite verify` read the last 64-worker version: 1,056,743,573 rows with the checksum `0e03c813ab332455`.
`bin/benchmark expected-checksum --files 768` computed the same on one machine, from the generator, without the store.

### The same with the Java scan

Commit `66213bb`, with the same command and machine sizes. The two clusters ran at the same time, on separate machines.

| Workers | Batches | First run, s | Warm runs, s | Planning, s | Commit, ms | Extra attempts | Batches/s for each worker |
|---|---|---|---|---|---|---|---|
| 8 | 96 | 43.4 | 31.6, 29.4, 29.5 | 0.3 to 0.5 | 54 to 69 | 4, all injected | 0.407 |
| 64 | 768 | 44.7 | 33.4, 31.4, 31.3 | 0.5 to 0.8 | 48 to 54 | 31, all injected | 0.382 |

The ratio of the medians is 94%; the extreme pairs give 88 and 101%. The last 8-worker version passed `verify --rerun`,
and the last 64-worker version has the checksum above.
