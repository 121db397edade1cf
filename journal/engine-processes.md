# Processes that run users' SQL

A constant that overflows DuckDB's stack restarted both coordinators, and a job with such batches killed all four workers. An aborted
job kept its slot inside one function call. The only defence, a new JVM for each batch of a lost worker, also ran after every preemption.

| Design | Cost |
|---|---|
| A process for each job | Every job is a first job. On new nodes the reference job takes 5.7 to 7.9 s, and 3.7 to 4.5 s on warm ones. That includes a cold store, so it is an upper bound. Not built |
| A process for each slot | Each compiles the same code and fetches the same broadcasts, and none can borrow memory. Not built |
| One for each worker, and one more for a suspect job (chosen) | One pipe. A crash or kill repeats the running attempts of other jobs once |

The child reports that an attempt has taken a slot before it computes, so the parent knows the suspects of a crash. They repeat together
in the job's own process, and after a second crash one at a time, so that the failure names the right batch. The coordinator does the
same with requests. Its child writes the plan to the store, so a large plan does not cross the pipe.

Three alternating series on 8 cores, against the hidden option `--in-process`:

| | In process | Child processes |
|---|---|---|
| `fixed-cost`, one stage, median of 30 | 159, 137, 128 ms | 187, 132, 123 ms |
| One more stage | 50, 50, 37 ms | 51, 37, 34 ms |
| A small job from the command line, median of 21 | 494, 490, 473 ms | 551, 535, 473 ms |
| The reference job on 2 GB, fourth run | 3.80, 4.04, 3.41 s | 3.68, 4.46, 4.04 s |

The machine drifted by more than these differences. An earlier build with child processes took 3.84, 3.51 and 3.85 s in the same series,
so they neither show nor exclude a cost of 3% or 20 ms.

Two things broke. Children inherited `-XX:DumpLoadedClassList` and corrupted the training run's class list, which is why `--in-process`
exists. And the coordinator no longer deleted the Snappy library that Avro unpacks.
