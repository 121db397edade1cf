# Retry rules

## Problem

A batch that computed for a long time and then crashed DuckDB was retried without end: 29 replays in 500 s, where release 0.2.0 stopped
after four failures. Its attempts overlapped, because a straggler is duplicated, and two exemptions (a duplicate on a failing worker, and a
repetition on the same worker) together excused every failure. The rules for lost workers had further exemptions and timeouts.
One discarded all evidence whenever any other worker was lost. With 600 workers and 10% lost each hour, that is once a minute.

## Decision

1. Only the oldest running attempt of a batch is evidence. Some attempt is always the oldest, so overlapping attempts cannot excuse each other.
2. Every failure of that attempt counts. The rule that protected a batch from one bad worker moved from counting to placement: the retry
   goes to a healthy worker that has not failed the batch.
3. Four lost attempts start an experiment with a control group. The evidence is discarded only if half of that group leaves, so steady
   preemption neither stops a healthy job nor hides a fatal batch. This replaced the avoidance of worker names, the detection of crash
   loops by name, and the growing isolation timeout.

[Operations](../docs/operations.md#retries) states the rules.

## Options

| Option | Result |
|---|---|
| A limit on lost attempts | Release 0.3.0 tried it first. It stopped healthy jobs, because preemptions reach any count |
| Ignore a failure while any other attempt runs | Rejected by reading: a slow batch always has another attempt, which is the original bug |
| Ignore lost duplicates entirely | Built. Beside a hanging oldest attempt, the duplicates killed workers at full rate, and starved another job in `finishesBesideHangingWorkerAndAnotherJobsFatalBatch`. The wait before a duplicate now doubles after each loss |
| Classify a loss before counting it | Built. Three fatal jobs discarded each other's evidence for ever, and none stopped |
| Let the worker kill an engine above a memory bound, so that the loss becomes a reported failure | Not built. It needs memory reservations, or it would fail batches that fit the machine, and an external limit can still be lower |

A slow failing batch now stops its job within four of its run times, on 1 to 8 simulated workers. With one of 40 workers replaced every 2 s,
a fatal batch stops its job and a healthy job of 400 batches finishes.

## What remains undecidable

Kills that follow one batch from worker to worker, and spare all others, are the same events as a fatal batch. An attempt that computes for
ever is the same as a long one, so only `--timeout` ends it.
