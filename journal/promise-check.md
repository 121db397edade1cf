# Checking the promises against a recorded history

The simulation runs `core` alone, and the store has its own linearizability test. Neither shows that the assembled product keeps
[its promises](../docs/guarantees.md), so this check uses only what clients send and receive.

## Design

- The checker takes from the product only which job has which version. It computes each version's rows by applying the jobs in order,
  from a Java form of each query. Comparing with `verify --rerun` was rejected, because it shares the engine and the input code.
- A read is recorded as a row count and a sum of row hashes for each job and partition, so a failure says whether rows are foreign,
  missing or changed.
- A job's base version is not taken from its plan. The client reads the pointer after the job is reported as running, which bounds it.
- Expiry runs with `--older-than 0`, so a reader may lose a file legitimately. It then reads the pointer again, and the loss is a
  violation if its version is still retained.

## The check can fail

Besides the edited histories of `HistoryCheckerTest`, three defects were put into the product, one at a time. The short form of
`PromisesTest` caught each in its first run.

| Defect | Reported as |
|---|---|
| `ConflictChecker` accepts every base version | P4: an overwrite replaced rows newer than its base |
| The catalog reuses an answer for 2 s | Catalog freshness |
| `gc` keeps only the tagged and the last two versions | P6: a retained version lacks its manifest list |

## One machine

Four rounds are 28 faults. Other work loaded the machine. No run had a violation.

| Product commit | Seed | Rounds | Jobs | Whole-table reads | Seconds |
|---|---|---|---|---|---|
| b7997c2 | 1 | short, pinned to 2 busy cores | 40 | 244 | 194 |
| b7997c2 | 2 | 4 | 237 | 1,763 | 270 |
| b7997c2 | 3 | 4 | 233 | 1,795 | 347 |
| 091a51d | 4 | 4 | 219 | 1,641 | 220 |
| 8c766e3 | 5 | 4 | 230 | 1,682 | 248 |
| 8c766e3 | 1 | short | | | 47 |

Five earlier attempts, of seeds 1 to 4, ended because a paused node had exited. The first guess, a stray signal from other work, was
wrong. The runs were in the background of a shell, and a stopped process was terminated when that shell exited; two `sleep` processes
reproduced it. The same seeds were then run again. The test now also fails if a node exits without an injected fault.

## Separate machines

Nine machines: three stores and the driver with 4 cores, two coordinators and three workers with 2. Stores, coordinators and workers were
each killed, paused, partitioned both ways and one way, lost power (also all of a role at once), returned with an empty disk and with an
old disk, had their disk filled to the last byte, and had their clocks moved by 3 to 6 hours and back. The driver's clock moved by 8 hours.

| Commit | Seconds | Jobs | Whole-table reads | `gc` runs | History | Nodes |
|---|---|---|---|---|---|---|
| d5e5398 | 430 | 985 | 4,357 | 1,102 | No violation | One store stayed unready after its disk was freed |
| d5e5398, one full disk only | 30 | 124 | | | No violation | The store recovered |
| 8c766e3, each store's disk filled in turn | 495 | 1,362 | 5,599 | 1,379 | No violation | All recovered |

Every job ended as committed or aborted. In the last run, commits paused for 15 to 25 s once: while a partition separated one store, one
coordinator and one worker from the other nodes. The cause of that pause was not examined then.

It was later repeated in network namespaces on one overloaded machine, with partitions of 25 s that dropped packets both ways, one way or
on one link. Commits usually paused for 5 to 10 s if the active coordinator was cut off. Once they paused for about 20 s. The store had
started its election after about 1.4 s, but the standby took the lease only after 9 s, and the next job arrived 9 s after that. The client
starts each round of retries with the unreachable coordinator and a longer timeout, which fits the second delay. That run, of 12fa2c7, had
five partitions, 174 jobs and no violation.

## Found

1. **One full store disk failed every job** (from reading; fixed in 1423c7f). The full node kept leading its groups and answered 507,
   which clients do not retry. It now passes leadership on.
2. **One store clock that was hours off stalled clients** (from reading; fixed in 426258b). The client had one clock offset for all
   endpoints, so each correction made the next endpoint refuse. With two endpoints, `EndpointClockTest` did not finish in 8 s.
3. **A replica never reopened after a full disk** (first run on separate machines; fixed in 8c766e3). The history was valid, because the
   other two nodes served; the fault plan's readiness check found it. The log ended with an exception in Ratis's `StateMachineUpdater`.
   By its source, if that happens after `close` has begun to join it, its own `close` does nothing and it loops for ever. No thread dump
   of the hang was obtained. The state machine now reports a failure without throwing, and closes its database so that a state with a
   skipped entry serves no read or snapshot. The last run had 11 such database failures and no hang.

## A wider load

The first load had no rollback, TLS, multipart upload or filter that the scan evaluates, and at most 20 batches in a job. It now has
four queries, and a dry run confirms that they use row groups, key ranges and the exchange. The long form adds jobs of 1,103 batches.

- A rollback creates no version, so the checker needs its position among the commits. One client rolls back, and at most once between
  two commits. The response's `previousVersion` is then that position. Reading `stagewrite.rolled-back-versions` was rejected, because
  the product would then confirm itself.
- Each job's first input file is uploaded just before it, under a new prefix, and deleted after it. That checks the store's listings
  during faults, and that a repeated job id needs no input.
- That check's first form failed once with "has no files", 165 ms after the upload. The test was wrong: it injects 200 ms of staleness
  into each node, and a node that has just restarted advertises none. The load now waits for the injected staleness itself.
  A second reading agreed, with one consequence: this load does not test the planner's own wait. `ParquetInputTest` does.

## Upgrade from b5cd36b

The release wrote 25 tables into a three-node store: five queries (row-local, key ranges and three exchanges, one with nested columns),
each committed, fully staged, short of one batch, with six batches staged, and running on the cluster. All nodes were then killed.
1cb5b2a opened the directories and finished every job. Read by pyiceberg, each table had one version and the rows of one DuckDB run.
5b48dfa gave the same result.

7cdbccb also replaced the release one node at a time under the load above: 120 jobs and 790 reads, with no violation.

## The wider load under faults

| Commit | Machines | TLS | Faults | Jobs | Whole-table reads | Rollback calls | Result |
|---|---|---|---|---|---|---|---|
| 0a07825 | 1 | Yes | 7 | 83 | 655 | 57 | No violation |
| fed8248 | 1 | No | 14 | 137 | 987 | 38 | No violation |
| a3b4bbb | 9 | Yes | 30 | 902 | 3,926 | 224 | All rows right, but 263 submissions failed (4 and 5 below) |
| 5b48dfa | 1 | Yes | 14 | 153 | 1,058 | 55 | No violation |
| 5b48dfa | 9 | No | 31 | 1,389 | 6,234 | 312 | No violation |
| 5b48dfa | 7 | No | 1 | 158 | 395 | 31 | No violation |

The nodes had 4 cores each and the driver 8. The 30 faults had the same plan and seed in both runs. In the second, the wait for a commit
with large bodies timed out, so all stores lost power at an arbitrary moment. The last row repeats that fault, within about a second of an
acknowledged commit of 1,103 files and 10 MB.

The next table gives the longest time between two acknowledged commits on any table, in seconds. Each fault lasted 4 to 20 s and was
injected once in a run. A fault with no effect shows about 1 s.

| Fault | a3b4bbb, TLS | 5b48dfa |
|---|---|---|
| Store: killed, paused, power loss | 2.2, 2.4, 2.3 | 2.6, 2.4, 2.2 |
| Store: partitioned both ways, outbound, inbound | 2.4, 2.6, 2.9 | 2.5, 2.8, 2.2 |
| Store: empty disk, old disk, full disk | 4.3, 3.8, 2.2 | 2.3, 2.1, 1.9 |
| Store: clock 5 hours ahead, behind | 1.5, 1.3 | 1.6, 1.1 |
| All stores: power loss, including the restart | 15.2 | 5.7 |
| Active coordinator: killed, paused, power loss | 3.9, 4.2, 1.9 | (hit the standby), 5.4, 2.7 |
| Active coordinator: partitioned both ways, outbound, inbound, from the workers | 4.1, 4.5, 5.8, 6.7 | 2.7, 2.2, 6.5, 6.3 |
| Both coordinators: full disk | 23.1, ended by a later partition | 1.3 |
| Active coordinator: clock 5 hours ahead | Within that pause | 1.1 |
| A store, the active coordinator and a worker: partitioned from the rest | Within that pause | 5.7 |
| A store, the active coordinator and a worker: destroyed | Not run | 4.9 |
| Worker: the longest of killed with an empty disk, paused, three partitions, power loss, full disk and clock | 3.0 | 3.2 |

The destroyed store's empty replacement was ready 7 s after its start. The run of a3b4bbb found three defects, which 7ffd3ab and its
parent fix:

4. **A full disk made a coordinator fail every later job.** It locked its scratch lock file, failed to create the directory, and kept the
   lock. Each later attempt threw `OverlappingFileLockException`, also once there was space. The first guess for the 23 s pause was the
   partition that followed, but that partition ended the pause by moving the lease.
5. **Planning failed while the disk was full.** It now uses `/dev/shm` then. Passing the lease on was rejected: jobs would fail until the
   takeover, and both disks can be full.
6. **A full disk emptied a replica's vote file.** Only a node's log showed it: Ratis left an empty `raft-meta`, and the replica was
   discarded and copied again. That repair needs both peers, and with all three files emptied a test cluster did not become ready in two
   minutes. An empty file is now reset, since the recovery gate already assumes that every start has lost its vote.

The tests of 4 and 6 fail without their fixes. For 5, the repository tests only the choice of directory.

## A Spark writer

With `-Dstagewrite.spark-class-path`, the connector writes in all three modes to a table that a cluster writer, rollbacks, expiry and `gc`
also use. It runs in a child process, because its jar cannot share a class path with `core`. The driver kills it during every 15th write
and repeats the job id. An overwrite names its base version, so that P4 can be checked, and is aborted after three conflicts.

```sh
./mvnw -DskipTests -pl system-tests,spark-tests -am package dependency:copy-dependencies
java -cp 'system-tests/target/test-classes:system-tests/target/dependency/*' \
  '-Dstagewrite.spark-class-path=spark-tests/target/test-classes:spark-tests/target/dependency/*' \
  dev.stagewrite.systemtests.promises.LoadDriver history.jsonl 300 1
```

`PromisesTest` takes the same property, with absolute paths. On one machine, two rounds of seed 2 had 14 faults and 195 jobs, 42 of them
Spark's, and no violation. That run killed every 40th write.

## Direct I/O, Spark and overlapping faults

Two gaps were closed first.

- Few jobs wrote a file of 2 MiB. A fourth table now gets short jobs whose files have 2.5 to 10 MB. With all four queries, only about
  half of them did, so it runs only projections. `strace` showed direct reads and writes on every store during the load.
- A body lost in a power failure would look like a transient 503, and its version would expire within seconds. So a script also appended
  a 10 MB file to a table without expiry: with a full disk, with a slow disk, and under a second before each power loss of all stores.
  `verify` and a query that recomputes each row's SHA-256 checked that table at the end. After each power loss and before the restart,
  the checksums of all body files of 2 MiB or more were compared between the stores. None differed.

Nine machines ran three stores, two coordinators and three workers with 4 cores each, through `bin/stagewrite`, and the driver with 8.
The stores also injected 200 ms of listing staleness, empty pages, 503, 409 and lost responses. The whole plan has 43 faults in 560 s,
some of which overlap:

| Target | Faults |
|---|---|
| Each of a store that leads a group, the active coordinator and a worker | Killed; paused; partitioned both ways, outbound and inbound; power loss; empty, old and full disk; clock 5 hours ahead and then behind; destroyed and replaced |
| Stores | Power loss on all, twice; all paused; one disk at 4 MiB/s; all disks at 20 MiB/s; one link cut; new bodies corrupted on one |
| Others | The active coordinator cut off from the workers; a node of each role partitioned from the rest; the driver's clock |

| Commit | TLS | Faults | Jobs (Spark's) | Whole-table reads | Result |
|---|---|---|---|---|---|
| 48f6b57 | No | Those of the stores, none destroyed | 772 (85) | Over 3,900 | 28 violations; three jobs published wrong rows (7 below) |
| 1ac57e2 | Yes | 43 | 1,033 (91) | 4,645 | All rows right, but two jobs stopped (8) and a worker did not restart (9) |
| d0a25e3, stores of 1ac57e2 | Yes | A worker down, another's disk full twice | 145 (10) | 566 | No violation |
| 786c86c | No | 43 | 1,164 (146) | 5,326 | No violation, and every node recovered |

In the last run 1,023 jobs committed, and the driver aborted the others. The wide table got 701 files with 2.4 GB. 89 bodies were corrupted,
and the store logged 38 checksum mismatches. The longest times between two commits were 8.5 s for a power loss of all stores, 7.6 s for their pause of
6 s, 6.1 s with all disks slow, and otherwise 4.6 s. In the run of 1ac57e2 the longest was 12.9 s, and 9.5 s for a partition.

7. **Injected listing staleness exceeded its bound when clocks differed** (fixed in 1ac57e2). A node hid every key whose modification time
   was in its future, for up to five hours, while it advertised 200 ms. Jobs found no input, or planned part of it and committed. Only a
   store with that injected fault was affected. It shows that a prefix input does depend on the advertised bound.
8. **A worker with a nearly full disk stopped jobs** (fixed before d0a25e3). Each small batch that it staged ended its backoff, so it could
   fail one large batch four times. Its repeated failures now do not count while a healthy worker has not tried the batch.
9. **A power loss emptied the startup cache** (fixed in d0a25e3). Every file had 0 bytes, the launcher trusted `arguments`, and no command
   started. The files are now synced first. The repository's test checks only the `fsync` calls.

The tests of 7 and 8 fail without their fixes. On 1ac57e2, all three store disks were also filled for 25 s without the load: a job waited,
and then committed the right rows.

The history checks P1 to P6, catalog freshness, retention, rollbacks, repeated job ids, complete prefix inputs, reclamation of files and
records, documented errors, and that every job ends. The remaining promises rest on the tests that [their page](../docs/guarantees.md)
names: those on query classes, types, statistics, time zones, SQL's isolation, damaged or changed inputs, `--check`, changed options,
`--older-than`, the 7-day abort, incomplete uploads, crashing batches, batches redone by a standby, Spark's shuffles, `verify`'s findings,
linearizability of arbitrary keys, upload checksums, corrupt logs, credentials, stores that ignore conditions, and upgrades.

## Stages, corrections and catalogs

The load gained:

- Two queries that number tied rows within a key, or within a group chosen by `random()`, and join that result with itself by number. They
  equal the projection only if all batches read one numbering, so the checker needs no model of the choice.
- A table whose exchange objects exceed 256 KiB, and one in Iceberg's REST server with two writers. That server got no fault.
- Passing and failing `--check` options.
- Jobs that are staged with an extra input file, and restarted without it.

The test's own changes were reviewed. Rewrites had been exempted from P4, because a restart moves their base; they are now held to their last
plan. Stage records may remain only with their plan, the pattern allows exactly one layout stage, and the simulation is back at 5,000 seeds.
Requiring the same of profiles was a wrong guess: they remain for 7 days, as documented. The first row below ignores 425 such reports.

Ten machines ran three stores, two coordinators, four workers of 2 cores and the driver.

| Commit | Machines | Faults | Jobs | Whole-table reads | Zombie writes reported | Result |
|---|---|---|---|---|---|---|
| d83d0f7 | 10 | 32 | 592 | 8,397 | 15 | All rows right; 10 and 11 below |
| 926d181, TLS and Spark, seed 2 | 1 | 14 | 226 | 2,844 | | No violation |
| 722cc39, seed 3 | 1 | 14 | 190 | 3,202 | | All rows right; 12 below |
| 722cc39 | 10 | 31 | 447 | 5,070 | 16 | No violation |

10. **The coordinator never cleaned up a job of a catalog table.** Only its log showed it, because the `gc` loop did the work.
11. **A conflicting rewrite with `--no-commit` and a check exited 6**, with a negative row count. It now reports the conflict.
12. **After a failover, the run that should publish a staged job was refused.** The successor had resumed the `--no-commit` submission from
    the registry. A submission that differs only by committing now replaces it.

Seed 3 had no violation on 6757d79, which has all three fixes. The separate machines did not run the fixes of 11 and 12.

The next table gives the longest time between two commits on any table, in seconds. Without a fault it reached 5.5 and 8.3 s, so smaller
differences mean little. In the two longest pauses of the first run, the exchange reads of a job with 1,103 producers timed out on the
remaining stores, once before the fault began. The second run cut links with blackhole routes.

| Fault | d83d0f7 | 722cc39 |
|---|---|---|
| Worker: killed, paused, isolated, clock | 1.5, 1.8, 2.0, 4.6 | 2.1, 2.5, 2.0, 1.9 |
| Worker: empty, old, full disk | 5.0, 3.8, 2.1 | 2.6, 9.4, 6.0 |
| All workers killed with their disks | 6.0 | 6.3 |
| Power loss of workers | 3.2 (one) | 7.2 (all) |
| Active coordinator: killed, paused, full disk, clock | 3.2, 8.9, 3.2, 1.9 | 3.1, 5.6, 3.9, 6.4 |
| One coordinator isolated | 3.0 | 1.1 (the standby) |
| Power loss of both coordinators | 8.9 | 8.3 |
| Store: killed, paused, isolated, clock | 10.4, 3.8, 4.1, 4.1 | 2.4, 3.1, 2.4, 2.1 |
| Store: empty, old, full disk | 12.9, 1.8, 2.8 | 3.7, 5.6, 1.4 |
| Store: power loss | 6.8 | Not run |
| A coordinator cut off from the workers, the stores, the driver | 3.8, 4.9, 2.0 | 5.5, 4.0, 2.1 |
| Cut: workers from workers, store from store, driver from a store | 2.3, 7.8, 4.2 | 4.7, 6.4, 5.5 |
| One worker, and for 6 s all workers, cut off from the stores | 3.8, 5.6 | 2.2; see the next row |
| Power loss of all stores | About 130, until a disk was emptied | 23.6, of which 8 preceded it |

The 130 s were the fault script's: it had restored an old disk without `sync`, so the power loss emptied that node's `format` file. The node
refused to start and its peers waited for it, both as documented. Starting it on an empty directory lost nothing.

The reference job of 32 files ran once on 722cc39, and one store was replaced by an empty one 12 s after its start. It took 24.6 s and
gave the expected 44,029,389 rows and sum of 43,197,990,325.84. The new node was ready after 104 s, with 5.9 GiB.

## Upgrade from e666e59

The release's own load ran on one machine while three stores, three workers and two coordinators were replaced in that order: 245 jobs and
2,287 reads, with no wrong row, lost commit or missing file. The release's library then refused the new records, as the changelog says. Its
five writers could therefore not resolve their conflicts, and the load was stopped without its audit. `gc` and `verify` passed on all four tables.

Twenty jobs that the release had left open, five queries at four points each, finished on the upgraded cluster with the release's own rows.
Its README commands, `parallel-shell.sh` and Java example work, the last also without recompiling. In the JSON of the table and `job` commands,
only the `--dry-run` fields that the changelog lists are gone. Its Spark connector and reader examples were not run.

## After the speed changes

The load gained:

- A deduplication with ties, whose result is joined to its input. It equals the projection only if exactly one row of each key is kept. A dry run
  confirms on every dataset that it exchanges only keys and positions.
- A sorted table whose exchange objects exceed 256 KiB. Its rows are checked, but not their order.
- One of four time zones for each job, and a filter that selects no row in another, because workers now keep their engines.
- `--broadcast-limit 0` for half of the jobs, so that a join's loss can need a chain of recomputations.

The expected stages of the older deduplication now also allow a key exchange, which the planner chooses for wide rows. No other check was relaxed.
In a run on one machine, temporary logging showed that 22 of 30 compaction scans copied pages.

Ten machines ran three stores, two coordinators and four workers of 2 cores each, through `bin/stagewrite`, without TLS or Spark. The driver's
machine had 8 cores, and also ran Iceberg's REST server over a JDBC catalog in H2. The stores injected stale listings, empty pages and lost responses.

| Commit | Faults | Seconds | Jobs (committed) | Whole-table reads | Zombie writes | Result |
|---|---|---|---|---|---|---|
| 378ff130 | The 44 below | 620 | 407 (314) | 5,580 | 505 | No violation |
| 378ff130 | 32 workers killed with their disks | 220 | 234 (182) | 3,424 | 302 | No violation |

The driver aborted the other jobs: at random, or after a conflict or a check that was meant to fail. It printed only 9 and 0 zombie writes, because it
counts when a job ends. The table's counts come from requesting each committed job's progress 3 s later.

The second run closed a gap in the first, in which six of the seven workers that should have died during an exchange held no exchange object over
256 KiB. An earlier partition had made workers use the store for 5 minutes. In the second, 24 of the 32 held such objects, and 87 attempts found
their input lost. Its longest time between two commits was 12.4 s.

The next table gives that time for the first run, in seconds. Before any fault it reached 10.6 s, so smaller figures mean little. Pauses, full disks
and cuts lasted 6 to 12 s, and clocks moved 5 hours ahead and then behind. Cuts were blackhole routes, on which a new connection fails at once.

| Fault | Worker | Active coordinator | Store |
|---|---|---|---|
| Killed | 3.3 | 6.7 | 4.6 |
| Paused | 2.4 | 7.9 | 13.2 |
| Isolated | 2.4 | 7.2, 3.6 | 8.0 |
| Empty disk | 2.9 to 6.2 in six faults; all workers: 12.1 | Keeps no data | 7.2 |
| Old disk | 3.3 | Keeps no data | 2.3 |
| Full disk | 9.2 | 6.8 | 4.6 |
| Clock | 7.4 | 2.4 | 11.3 |
| Power loss of one; of all | 2.5; 8.8 | Not run; 8.2 | 13.0; 31.1 |
| Cut off from workers | 4.4 | 6.2 | See the next row |
| Cut off from stores | 6.5; all workers: 7.7 | 2.4 | 4.4, from one |
| Cut off from coordinators | 4.2 | 2.5 | See the previous row |
| Cut off from the driver and the REST server | 8.0, all workers | 6.8 | 5.6 |

Killing the REST server stopped its table for 9.7 s, and pausing it for 10.7 s; the longest times on all tables together were 4.5 and 3.7 s. After the
power loss of all stores, their replicas caught up in 14 to 19 s, and the next commit came 7 s later. Single tables waited longer, across
several faults: up to 117 s, and 244 s for the table of 1,103 batches, two of whose jobs were not published in that time.

The logs showed two things that broke no promise and were not changed:

- Workers logged 145,000 timeouts of store reads in the first run, also before any fault. In a sample of 76,000, 94% read the second stage of seven
  jobs with `--batch-size 0`. A window's objects of up to 256 KiB have no cached copy below 256 producers, so each consumer sends the store one
  request for each producer. That is the likely cause of the stalls without a fault; it was not tested.
- Stores logged "cannot repair body ... is already stored" 51 times, never twice for one body on a node.

## Open

- Ratis could still hang after a full disk. That has since been fixed; see [ratis-contract-check.md](ratis-contract-check.md).
- A single-node store does not reset an empty vote file, because its election would start below its log's term. Its disk would have to
  fill between the opening of its database and its election.
- A coordinator that has not yet seen a job's end logs missing files as failures, after `gc` has deleted them. Clients get the right outcome.
- With TLS, one GET logged a `NullPointerException` inside Vert.x as a paused store resumed. It also occurs without TLS, while reads time out. No read failed; Vert.x's `sendFile` throws it on a connection that is closing, which the store now treats as a disconnect.
- The Spark writer runs in local mode, so it loses no executor.
