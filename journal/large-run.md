# The full-size run on separate machines

The first build was made just before the commit "Dump the class data archive from a class list" (`c7c1a43`), before the tuning in
main-job-pipeline.md. The machines were AMD EPYC virtual machines with 4 GiB for each core, joined by tunnels that carry
about 100 MB/s for each machine and use its CPU; the round trip was 2 ms or more. Their processors differ by up to a
factor of 2. Each figure is one run unless several are listed.

Inputs came from `bin/benchmark generate-input`, and the jobs from `bin/benchmark deployed-cluster`, which adds 4%
replays, readers that poll every 2 s and a `gc` loop, and ends with `verify --rerun`.

## 600 workers, 250,000 batches

600 workers of 1 core, 9 store nodes of 8 cores, and 2 coordinators of 8 cores with a 512 MB heap. The input was a prefix
of 250,000 files of 200 events each. Listings were 2 s stale, slow, and had short and empty pages.
`--batch-size 0 --zombies 20` asked for 10,000 replays and 20 zombies; the zombies' late writes were not counted.

| Run | Planning | Execution | Commit | Extra attempts | Polls | gc runs |
|---|---|---|---|---|---|---|
| No failure | 69.3 s | 42.4 s (5,900 batches/s) | 823 ms | 12,760 | 1,140 | 27 |
| Failures | 84.8 s | 60.2 s | 595 ms | 21,197 under the successor | 1,420 | 7 |

In the second run, at about 15,000 staged batches and within 6 s, one store node and the active coordinator lost power
and 60 workers got SIGKILL. The workers were restarted at once, and the other two after 6 s. The first run's verification
was still reading from the store.

Both versions have 250,000 files and 15,998,040 rows, and the row checksum `9269119599fed693` of the single-machine run.
No poll failed or saw anything but a whole version. A third of the way through the first run, the coordinator's old
generation held 156 MB.

- **The failures added 17.8 s**, 42% of this short execution. The same seconds would be 10% of a 3-minute job
  (extrapolated). The successor's JVM had never run a job, and the extra attempts show that it speculated a lot.
- **The commit missed 200 ms.** At 5,900 batches/s the last ranges all end within the final second, so the commit
  writes many manifests and checks many files, on a store at about 75% CPU. That explanation is not profiled. The
  same cluster committed 32 full-size batches in 55 to 60 ms.
- **Planning a prefix reads every footer**, 250,000 of them here. An Iceberg input needs none.
- Verification on one machine took 3 to 5 minutes.

## Full-size batches, and scaling

Files of 160 MB, one for each batch; workers of 1 core. The first run of each series warms up the JVMs.

| Workers | Store nodes | Files | Wall time, s | Batches/s for each worker, warm |
|---|---|---|---|---|
| 8 | 9 of 8 cores | 32 | 16.6, 12.2, 13.1 | 0.31 to 0.33 |
| 8 | 8 of 1 core | 40 | 43.3, 29.3, 26.8, 24.5 | 0.17 to 0.20 |
| 64 | 64 of 1 core | 320 | 87.3, 62.1, 54.7 | 0.08 to 0.09 |

The 8-worker results were verified. The 64-worker results had the same row count in every run, and were not compared
with a single-machine run, because 51 GB did not fit on one machine.

**Throughput for each worker at 64 was 47 to 49% of that at 8, against a target of 85%** (second and third runs). The
time went into the first 35 s of a job, which staged about 50 batches; after that the rate was 13 to 22 batches/s, or
0.2 to 0.34 for each worker. The cause was not found. There are two candidates:

- This network delays the first packet between two machines, by seconds when many start at once, in a cluster of more
  than 256 machines. Both series ran inside the 612-machine cluster, and 64 workers open 4,096 such pairs.
- A node forwards a request for a key that it does not hold. That is 5 of 8 requests with 8 nodes and 61 of 64 with 64,
  so nearly every byte crosses the network twice.

### A wrong guess: the choice of endpoints

The store's logs had many abandoned HEAD requests. The client compared each endpoint with the fastest one, so under load
it could avoid nearly all of them, and it probed each avoided one four times a second. It now compares with the median and
has one limit for all probes. Both series were then repeated at `6f8b31f`, on other machines, in a cluster of 147:

| Workers and store nodes, of 1 core | Batches | Wall time, s | Extra attempts |
|---|---|---|---|
| 8 and 8 | 64 | 51.6, 36.5, 39.8, 31.7 | 26, 10, 25, 20 |
| 64 and 64 | 512 | 118.3, 78.1, 69.3 | 100, 108, 109 |

The ratio was 47 and 57%, so neither the probes nor the delay of large clusters explains the miss. Forwarding, and the
slowest of 64 uneven machines on the path of every worker, remain. Both series were also slower than before. The
machines differed, but the extra attempts are 16 to 41% of the batches where 4% were injected: speculation on a
saturated store, perhaps misled by the small batches at the end of the job, is the next thing to examine.
[store-scaling.md](store-scaling.md) continues from here.

## The second 600-worker series

Commit `a23f436`, with parallel listing, bounded file checks, the new speculation rule and requests routed to the store
nodes that hold their keys. The machines, input and command were as in the first series, except for a coordinator heap of
1 GB and a separate driver machine. Listings were 2 s stale and 50 ms slower, with pages of random size, 5% of them empty.
The active coordinator had run one job of 5,000 batches; 592 of the workers were cold in the first run.

| Run | Planning, s | Execution, s | Commit, ms | Extra attempts | Late zombie writes |
|---|---|---|---|---|---|
| No failure, first | 34.7 | 47.6 | 81 | 10,000 replays, 20 zombies, 1 speculative | 20 |
| No failure, second | 29.7 | 41.3 (6,050 batches/s) | 68 | The same | 20 |
| Failures | 24.8 | 50.6 | 77 | Under the successor: 4,328 replays and 20 zombies | 39, from both coordinators |

In the third run, at about 139,000 staged batches, a store node and the active coordinator lost power and 60 workers got
SIGKILL. The workers were restarted at once, and the other two after about 8 s. Staging stood still for about 5 s, and ran
at three quarters of its rate for the next 8.

All three versions have 250,000 files, 15,998,040 rows and the checksum `9269119599fed693`, which `verify --rerun` also
computed from the input on one machine. 2,340 polls saw only whole versions, beside 23 `gc` runs.

- **The commit fell from 600 to 820 ms to under 100.** My earlier explanation was half right: the file checks were the
  cause, but as a backlog that grew throughout the job ([fast-commit.md](fast-commit.md)). Now 24 to 45 ms go to the
  last manifests and the metadata, 9 to 17 to the intent and 13 to 22 to the pointer.
- **The failures added 9.3 s** to the warm run, or 23% of this short execution. The same seconds would be 5% of a
  3-minute job (extrapolated).
- **Planning is still 25 to 35 s**, three times what `first-batch --prefix` predicts from a simulated store. It was not
  profiled on these machines.
- The rate did not rise, although a tiny batch now costs less CPU on one machine. What limits it here was not measured.

The scaling series is continued in [store-scaling.md](store-scaling.md).

## 40 TB in an hour (extrapolated)

The job needs 69 batches/s.

| Resource | Derivation | Need |
|---|---|---|
| Scheduling and metadata | 6,050 batches/s were measured | 1 coordinator and a standby |
| Workers | 0.38 batches/s for each core at 64 workers, replays included | 182 cores |
| Store nodes like those measured | One node of 2 cores and 100 MB/s for each worker core | 182 nodes |
| Store network | 73 MB read once and 35 MB written three times, for each batch | 9.9 GB/s sent and 7.2 GB/s received: 8 nodes at 10 Gbit/s, with no slack |
| Store disks, written | Three copies of 35 MB for each batch | 7.2 GB/s: 36 disks at 200 MB/s |
| Store space | Three copies of 40 TB and of two versions of 8.4 TB | 170 TB |
