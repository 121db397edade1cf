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
code. A seed costs tens of milliseconds of CPU and has about 260 events.

Not covered: the simulation runs each process sequentially, so races between the threads of one committer are left to
the real-process tests. It has no multipart uploads, schema changes or generations.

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
expiry, in that order. The 5,000 seeds of the test suite are 12 times that depth.

## Results

The simulation found no defect in the protocol code, in its first run or later. One run of seeds 0 to 999,999, divided among 600
machines at the commit "Dump the class data archive from a class list", had 268,724,135 events, published 2,568,783
versions and found no violation. It took about 50 s on the one machine that was timed.
