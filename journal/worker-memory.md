# A worker stays within its memory

A worker gave half of its memory to DuckDB, a quarter to the heap, an eighth to fetched input in `/dev/shm`, and the last eighth to its two JVMs. Nobody had measured the sum.

## Measurements

One worker with default options and `-XX:MaxRAM` read 90 million rows (2.5 GB), and for the join 16 million more. A script added up the anonymous memory of its processes and its files in
`/dev/shm` about four times a second. Mapped libraries added 0.1 to 0.4 GB, which the kernel can reclaim. No container enforced the limit. Each job ran once, on a loaded machine, and those that committed had DuckDB's checksum.

| Memory, slots | Job | Peak before, MB | Peak after, MB |
|---|---|---|---|
| 4,295 MB, 4 | Join; deduplication; sort | 1,959; 2,303; 2,398 | Same shares |
| | Running sum; join by text | 2,739; 2,582 | Same shares |
| | Seven jobs at once, of 0.7 to 1 GB each | | 2,941 |
| 2,147 MB, 2 | Five jobs at once | 2,039 | |
| 1,074 MB, 1 | Sort; join; running sum | 842; 822; 831 | The join: 652 |
| | Deduplication with 30% of the rows in one key | **1,223** | 696 |

One of the five jobs, a `list` of 7.5 million strings, failed with DuckDB's own error at its limit.

## Two causes

**The JVMs' overhead is fixed.** The supervisor had 130 to 166 MB at every size. In the deduplication, the engine process had at least 174 MB beside DuckDB's share and a full heap.
An eighth of 1 GiB is 134 MB. The overhead now gets at least 448 MiB. Fetched input gives way first, because it can use the disk; the workers of 3.5 GiB or more are unchanged.
The deduplication then took 78 CPU seconds in place of 72, and the join 82 in place of 73.

**DuckDB does not count all of its memory.** The reference process of these runs reached 15 GB under a limit of 5 GB, in `mode`. A worker's passes keep most such states small, but not those of one large group or value.

| Option | Result |
|---|---|
| Leave it to the kernel | It can end the whole container, whose exchange data is then recomputed, and `-XX:MaxRAM` has no effect |
| A limit on the address space | Not built. The JVM and the allocator reserve many times what they use |
| **The supervisor reads the engine processes' resident memory, and kills the largest** | Chosen. The planning process is limited in the same way, and the handling of crashes finds the batch |

The check runs every 250 ms, so a fast allocation can still pass the limit first. The kernel then decides, as before.

## With huge pages, and after a crash

An independent checker (a model) ran joins of 1.1 GB on four workers with `-XX:MaxRAM=1g`, killed their engine processes once, and ran two jobs at once, so that a worker had two engine processes.
A script added up each worker's anonymous memory about twice a second. Each case ran once, and the supervisor killed no process.

| Case | Peak of a worker, MiB | Peak of its supervisor, MiB |
|---|---|---|
| Default options, two workers with huge pages | 816; 825 | 162; 165 |
| Default options, two workers without | 771; 871 | 159; 155 |
| A merge stage of 16,394 tiny batches, forced by `size-scale`, with huge pages | **1,030** | 241 |

The limit assumes a supervisor of 192 MiB. One that relays thousands of batches takes more, so the last case passed 1 GiB unnoticed. In a container, the kernel would have acted first.

Two supervisors that relayed about 5,000 tiny batches each grew from 124 MiB, in one run:

| Attempt | Result |
|---|---|
| Default options | 184 MiB, of which the heap had 82 |
| Two full collections | 191 MiB: the parallel collector returned nothing |
| Trimming the native heap afterwards | 181 MiB |
| A young generation of 16 MiB | 166 MiB. Not adopted: it bounds nothing, and the engine processes inherit the supervisor's options |
| Subtracting the supervisor's measured memory from the limit | Not built: it would kill an engine process for a few MiB, and fail jobs that now finish |

Any garbage has that effect. Under 10,000 requests for its metrics, an idle worker's supervisor grew from 125 to 215 MiB, with an eden space of 80 MiB; `known-issues/supervisor_exceeds_allowance.py` does the same.
