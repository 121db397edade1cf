# Deterministic simulation of the protocol

## Problem

The Spin model checks one batch, three attempts and two committers exhaustively, but it is not the code, and it omits
opening, range records, rebase, partition overwrite and rollback. The production code needed its own search.

## Design

Each process is a thread that gives up control only at a store request, and one seeded generator decides every delay
and fault. Delays are heavy-tailed, so a process is often paused across other processes' whole commits. Each seed
draws its own fault rates and turns a quarter of the fault kinds off. Faults are three times as frequent at the job
state and the pointer.

An observer checks every applied write and delete at that instant. It derives a version's expected files from the
writes that it saw, so it shares no logic with the committer. Every data file has the same bytes. After the faults,
every open job must commit, and one `gc` must leave nothing unreferenced.

A rewrite of the protocol as state machines would have run faster than threads, but would not have been the production
code. A seed costs tens of milliseconds of CPU and has a few hundred events.

Not covered: the simulation runs each process sequentially, so races between the threads of one committer are left to
the real-process tests. It has no multipart uploads, schema changes, attempt generations, delete files or catalogs.

## It can fail

Each guard was removed from the production code in turn, at the commit "Add the job commands, shell completion and
the distribution archive". The seed is the first that failed, counting from 0 on two threads. Any change to the order
of requests changes the seeds.

| Guard removed | Change | Seed | Violation |
|---|---|---|---|
| `OMIT_INTENT` | Update the pointer without writing COMMITTING | 0 | A job is published twice |
| `OMIT_CONDITIONAL_STATE_WRITE` | Replace the state unconditionally | 1 | A published job becomes COMMITTING |
| `OMIT_ABORT_GUARD` | Abort without resolving the intent | 26 | A published job becomes ABORTED |
| `OMIT_LIVE_JOB_GUARD` | Clean jobs that have not ended | 0 | An open job's plan is deleted |
| `OMIT_STATE_BEFORE_POINTER` | Read the pointer before the states | 4 | A referenced manifest list is deleted |
| `OMIT_FINALIZE_BEFORE_EXPIRY` | Expire without recording the commit | 391 | A published job becomes OPEN |
| Expected set from the plan | Treat a batch that a listing lacks as empty | 2 | A version lacks a batch |
| Identity by index | Drop files with an equal checksum | 2 | A version lacks files |
| Create-only records | Let a later attempt replace the record | 0 | A version has a later attempt's files |
| Metadata numbers | Delete metadata above the pointer's number | 141 | The pointer names a deleted file |

The hardest is expiry, which needs a committer that stalls between the pointer and its state, a second version, and an
expiry, in that order.

## Stages and rewrites

Each record carries its lineage, and the observer tracks rows through rewritten files. At first one scenario mixed stages, losses,
rewrites and maintenance, and 5,000 seeds missed four removed guards: each needs five or more events in order, on one job. A seed now
selects one of three scenarios: racing processes, one stage graph with losses, or a history of ten jobs with deferred commits. With
six jobs, that history still missed the set comparison.

| Rule and guard removed | First failing seed, on three threads |
|---|---|
| 12: create-only stage records | 16 |
| 12: a stage without its record is missing | 0 |
| 12: reserved index ranges | 4 |
| 15: the committer skips exchange data | 24 |
| 15: consumers are complete | 28 |
| 15: their output is replicated | 696 |
| 15: a consumer without batches passes the need on | 2072 |
| 16: generations in keys and reports | 1 |
| 16: the committer compares generations | 424 |
| 16: dependents restart | 36 |
| 16: indirect dependents restart | 1708 |
| 16: the consumer's own record is read | 124 |
| 16: the state names the lost generation | 32 |
| 16: `--restart` resolves the intent | 139 |
| 7: the parent links reach the base | 101 |
| 7: an expired parent refuses | 1675 |
| 18: removed files are live | 129 |
| 18: unread matching files refuse | 33 |
| 18: sets are compared, not sequence numbers | 857 |
| 18: inserted keys match | 33 |
| 18: no `--base-version` | 33 |

A seed now has about 500 events. Halving the seed count was rejected: 2,500 is only 1.2 times the depth of the hardest guard, and any
change to the order of requests moves that depth. Seeds 0 to 4,999 had 2,530,775 events and no violation.
The guards of `model/stages.pml` that the query runtime implements, such as the digest of recomputed output, are outside this simulation.

## Results

The simulation found no defect in the protocol code, in its first run or later. One run of seeds 0 to 999,999, divided among 600
machines at the commit "Dump the class data archive from a class list", had 268,724,135 events, published 2,568,783
versions and found no violation. It took about 50 s on the one machine that was timed.
