# Start-up time of the command

## Problem

A cold command loads thousands of classes, and DuckDB's driver inflates a 71 MB library from its jar into a temporary
file at every start. A killed process also leaks that file.

## Decision

`bin/stagewrite` fills a cache once for each build: the driver's jar without its libraries, the one library beside it,
and a class data archive recorded from one small job on a store, a coordinator and a worker. `Main` builds the option
model of the named command only. The three changes were not measured separately; docs/performance.md has the result.

## What failed

The first archive was a dynamic one (`-XX:ArchiveClassesAtExit`). JDK 17.0.15 crashed in one of its dumps, in
`adjust_lambda_proxy_class_dictionary`. The launcher then named a missing archive, which also turns off the JDK's own,
and `run` on a cluster took 1.3 s. A static dump from a class list replaced it, and the flag is passed only when the
archive exists.

The static dump then crashed in the same function, which left that installation slow without a message. The log showed
lambdas that were excluded because they refer to picocli's classes, whose version 49 JDK 17 cannot link in a dump. They
are the likely cause, and are now a class and a loop. The crash was too rare to prove that. A failed dump is now reported.

The cache was also rebuilt without a change. Its key included the `total` line of `ls`, and the jars' block count
grew by 8 after they were written. The key now lists only the files.

## Temporary files

Three hours of tests and benchmarks left 9 GB in the temporary directory. `TemporaryFilesTest` reproduces the causes.

| File | Left by | Fix |
|---|---|---|
| `libduckdb_java*.so`, 71 MB | A killed JVM that ran without the launcher's cache | `NativeLibraries` finds the file in `/proc/self/maps` and deletes it once it is loaded |
| The same, partial | An orderly exit during the background unpacking: the driver calls `deleteOnExit` only afterwards | A shutdown hook waits for the loader |
| `snappy-*.so`, 0.3 MB | Any killed JVM that had used Avro, also under the launcher | The cache holds this library too; otherwise as for DuckDB |
| `vertx-cache-*`, empty | A killed store | Vert.x's class path resolution is off |

RocksDB already unpacks into the store's directory. Unpacking in the Maven build was rejected: the driver ignores an external library
while its jar has one, so every module and every user of the Java API would need a rewritten jar. A cache in the temporary directory for
users without a home was rejected too, because each short-lived container would pay for the training run. A JVM without the cache still
leaves the file if it gets SIGKILL during the unpacking itself.

## The client of a cluster

`run` on a cluster spent 0.5 s outside the job. Each row below is a mean of 6 or 8 runs against a server that answers
after 100 ms, less those 100 ms, without the launcher. The 12 cores were reserved, but the machine was busy.

| Variant | Time |
|---|---|
| Jackson's codecs, the random generator and the HTTP classes initialized on other threads | 435 ms |
| And `-XX:TieredStopAtLevel=1` | 405 and 422 ms |
| **And only the client's jars, with their own archive** | 265 ms |
| And any of `-Xmx1g`, the serial collector, no verification, no reflection inflation, the old locale data | 270 to 296 ms |

The guess was that Jackson dominated. The class path did: the first service lookup opens all 108 jars, and Jackson's date
format makes one. The threads were not measured alone.

With the launcher, in 12 alternating runs, the median fell from 510 ms (403 to 566) to 300 ms (264 to 314). Of the rest,
46 ms is the launcher in a checkout, 70 ms the JVM's start, and about 110 ms picocli's reflection. Compiling with
`-XDstringConcat=inline` gave 278 ms (258 to 294), and was not adopted: it is an undocumented option of javac.

`bin/benchmark small-job`, medians of ten runs, alternating, at load averages of 45 to 107. The job itself was shortened
by other changes.

| | Before (b5cd36b) | After |
|---|---|---|
| The job, from a running client | 0.33, 0.36, 0.30 s | 0.25, 0.27, 0.25 s |
| The command | 0.84, 0.95, 0.82 s | 0.54, 0.57, 0.55 s |

The target of 0.5 s was missed under this load.

## The first job on new processes

The reference job on 2 GB, 3 s after `cluster start`, in three alternating series on 8 cores. Its fourth run takes 3.5 to 4.9 s.

| | First run |
|---|---|
| JDK 17, class data archive | 7.0, 7.7, 7.3 s |
| The same, with engines started and one query planned at start-up, and an exchange in the training run | 7.9, 7.0, 5.7 s |
| JDK 25, class data archive | 8.2, 8.5, 6.6 s |
| JDK 25, those changes and an AOT cache | 7.1, 6.4, 5.3 s |

The last row is faster than the third in each series. The warm-up alone is within the noise. Either way the first job still takes
1 to 4 s longer than the fourth.

The cache's key held inode numbers, which an image does not keep. It now holds sizes and times, so `--prepare` can run at build time.

## Sample jobs on a new node

One planned query loads classes, but compiles nothing. `WarmUp` plans 24 sample jobs in a coordinator's child, and runs 12 in a worker's, on
generated files. It pauses on a busy machine and ends at the first real work, so a replacement worker loses little to it.

TPC-H q5 at scale factor 10 as the first job after `cluster start`, on 8 cores. The rows of each pair alternate; the machine was slower for the second pair.

| | First job, s | Of which planning, ms |
|---|---|---|
| No sample jobs, 10 s of idle time | 4.09, 3.41, 3.92 | 873, 679, 789 |
| **Sample jobs** | 2.61, 2.93, 2.82 | 386, 519, 441 |
| Sample jobs, no added idle time, JDK 17 | 4.60, 4.53, 4.58 | 878, 835, 870 |
| The same on JDK 25 with its AOT cache | 4.66, 4.01, 4.05 | 731, 739, 697 |

The first version gained nothing (4.5 to 5.2 s against 4.5 to 5.1): any message ended the worker's samples, and one arrives at its start. That also
shows that the planner's samples alone gain little. The samples' profiles did not slow a warm `joined_lines`: 23.4 and 23.7 CPU s against 24.7 and 22.7, on a loaded machine.
The S3 client stays cold, about 100 ms in each child, because a worker knows no location that it may read before its first job.

## `run` without a cluster

Stage graphs made a cold in-process job 20% slower than in 0.1.0. The first engine takes 180 ms where later ones take 25, because DuckDB's driver
initializes Flight Recorder, and the planner's list of aggregate functions takes 40 ms. `-XX:-FlightRecorder` does not prevent the former.
`Preloader` now does both, and builds the records' codecs, while the main thread parses the arguments.

| 25 rows, 11 alternating runs | Median (range), ms |
|---|---|
| 0.1.0 | 1,145 (887 to 1,294) |
| `e1603105` | 1,447 (1,220 to 1,636) |
| With the preloading | 1,022 (943 to 1,120) |
