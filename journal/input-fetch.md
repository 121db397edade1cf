# How a batch reads its input

DuckDB's JDBC build has no S3 client and no file system hook, so Java fetches the bytes and DuckDB
reads a local file. The question is what that file is and where it lives.

All figures are from a 32-core AMD EPYC VM that was running other work (load average 60 to 95). Busy
sibling threads inflate CPU time there: the same query took 613 ms at best and about 1,150 ms
typically. Compare figures within one table only.

## A rewritten footer instead of a sparse copy

The baseline wrote the needed chunks at their own offsets into a sparse file, under the original
footer. That footer still names the chunks that were not fetched, which read as zeros, and DuckDB also
needs the Bloom filters that it names.

Now the chunks are packed into a new file whose footer names only them. The same step gives:

- splitting and pruning, because a row group that is left out of the footer does not exist;
- Iceberg renames at any depth, by renaming schema elements by field id (DuckDB's `schema` parameter
  matched only top-level ids in a test: a renamed struct field read as NULL);
- one file for up to 256 tiny files, with partition values as 50-byte constant chunks, where a UNION ALL
  would need a branch for each partition;
- correct NaN handling, by removing floating-point statistics.

The cost is that DuckDB's errors no longer name the object. After a failed query, the fetcher scans
halves of the batch until one file remains. Bloom filters are not used.

## Where the file lives

The reference batch needs 72 MB of its 160 MB file. The floor is one copy of those bytes, an estimated 10 ms.
Each row is the CPU and wall time of one fetch from a local file with 8 threads, as the mean of 30 after
50 for warm-up, in alternating processes (the last two rows two minutes later). The `fetch` figure of `bin/benchmark input-read` measures the
same operation.

| Target | CPU ms | Wall ms |
|---|---|---|
| A new file on disk, deleted before writeback | 129, 164, 149 | 58, 53, 53 |
| A new file in `/dev/shm` | 209, 238, 235 | 82, 78, 80 |
| A reused file in `/dev/shm`, written with `pwrite` | 84, 94, 74, 81 | 25, 23, 22, 22 |
| **The same, written through a mapping that is kept** | 38, 38, 38, 36 | 9, 8, 9, 8 |

The guess that tmpfs alone would help was wrong: it was slower than the disk's page cache. Reuse is what
pays, since no page is allocated, zeroed or freed. A reused file keeps its size, and the footer is
written at its end. The mapping removes the system calls and the inode lock that parallel writes share.
It covers only pages that already exist, because a full tmpfs would otherwise raise SIGBUS.

Reading local inputs in place was not built. DuckDB resolves symbolic links before it applies
`allowed_directories`, so the sandbox would have to be opened to the input directories, and the footer
could not be rewritten. It could save at most the 38 ms above, 3% of the query, and only for local inputs.

## The scan itself is bound by zstd

In a `perf` profile of the scan and query, 38% of the samples are in the code page of
`ZSTD_decompressSequences`, and no other page has more than 5%. The batch decompresses to 226 MB.
Decompressing the same pages with zstd-jni 1.5.7 took 519 to 588 ms while the whole query took 1,060 to
1,180 ms, so moving decompression into the fetch gains nothing.

No DuckDB setting helped. Thread CPU ms of the reference query, alternating, best and median of five:

| Setting | Best | Median |
|---|---|---|
| One thread, `max_streaming_buffer_size = '1KB'` (kept) | 613 | 1,172 |
| `max_streaming_buffer_size = '10MB'` (DuckDB's default) | 693 | 1,278 |
| `disable_parquet_prefetching` | 657 | 1,154 |
| `prefetch_strategy = 'whole_group'` | 649 | 996 |
| `utf8_validation = 'ignore'` (would also change data) | 633 | 772 |
| `preserve_insertion_order = false` | 639 | 1,071 |
| No join filter pushdown | 638 | 1,167 |
| No filter pushdown at all | 684 | 1,179 |
| `dynamic_or_filter_threshold = 0` | 642 | 1,182 |
| `block_allocator_memory = '256MB'` | 710 | 1,176 |
| `read_ahead_depth = 0` | 642 | 1,193 |
| The small input as a table | 727 | 1,166 |

The medians mostly show the machine's load. A difference of a few percent could hide in this noise.

## Columns that were not fetched

`FetchedInput`'s view has all columns, so that positions and `*` bind as they did at submit. A NULL in
place of an unfetched column would turn a mistake about the columns read into wrong data. The first
guard was `error(...)`, but it is volatile and stopped filter pushdown: TPC-H's comma joins became cross
products. The guard is now a constant cast that always fails. Only `TRY(...)` can hide it. `query` and
`--check` rely on it: they fetch the columns whose names occur in the SQL, and all columns if the guard
fires.

## Pinning many files

`bin/benchmark input-pinning`, 250,000 files of 14 columns, 20 cores:

| Input | First run | Later runs |
|---|---|---|
| Iceberg, 20 ms a request, no filter | 1.71 s | 0.51, 0.41, 0.42 s |
| The same with a filter, which decodes column bounds | 2.64 s | 0.88, 0.65, 0.65 s |
| A local directory of Parquet files, every footer read (`--parquet`, one run) | 10.9 s | 9.1 s with a filter |

Reading only some footers would be faster, but a column that appears in one late file would be dropped
without notice. Manifests are filtered entry by entry, not with `ManifestReader.filterRows`, so that the
entries can be counted: Avro reads a truncated file as a shorter one.
