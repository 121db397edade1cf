# Corrections as query stages

## Problem

Late events made a trial rewrite 4.7 million rows each night for 0.6 million new ones. An upsert or delete must rewrite only the files
with an affected row, also when 1% of a 9 TB table gives more keys than a worker can hold.

## Design

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Finding the files | One stage reads only the deciding columns. A stage record then gives the affected files to the rewrite | One SQL statement with a semi-join on the file name: it fetches all columns of every candidate, and fixes the batches before the affected files are known |
| An upsert's keys | Read back from the files that its query staged | A second output of the query: it needs an exchange of whole rows, and compares keys before their conversion to the table's types |
| Many keys | Both sides are hashed by key, and the matches by file id | A broadcast alone, which fails above 8 GB |
| File ids | Assigned in the order of their hashes, so that an exchange partition is a run of adjacent files | Sequential ids, which would merge unrelated files and undo a sort order |
| Compaction | Encodes again, except for [pages that it can copy](#copying-pages) | Copying row groups: far less CPU, but it keeps tiny row groups. It would suit files of tens of MB |

A file all of whose rows match is removed without being rewritten.

## Measurements

At first, on a heavily loaded machine, upserts were 4.5 and 7.3 times as fast as Comet's `MERGE`.
Compaction was 1.8 times as fast as `rewrite_data_files`, which missed the target of 2; it was bound by decoding and encoding.

- A first single run, in which each engine compacted files that it had written, gave only 1.2 (6.1 against 7.3 s).
- Registering our table in the peer's catalog then gave 3.1. That was wrong: a registered table lacks the catalog's default properties,
  among them the zstd codec. The benchmark now sets them.
- With files of 200 kB, two addresses in DuckDB took 21% of the CPU time. The first guess, a cost quadratic in the row groups, was wrong:
  1,024 row groups cost no more each than 32. The addresses are in `ZSTD_decompress`, which creates a context for each page; the likely
  cause is its CPUID instructions, which trap in a virtual machine. Using the scan function for pages below 8,192 rows cut the user
  time of compacting 3,134 files from 78, 79 and 79 s to 54, 63 and 57 s, in alternating cold runs.

## Copying pages

On an idle machine, compaction was 1.5 times as fast as Comet for files of 2 MB, and 1.4 times for 200 kB. Copying their 1 GB in and out would take 2 to 3 CPU s (estimated); encoding it
took 40, a third of them in zstd's compressor. Pages without a dictionary can be concatenated into a larger column chunk unchanged. So a compaction copies those, and encodes only
the other columns, whose dictionaries must be merged. Its row groups are as large as before.

CPU s after each change, one or two runs each, not alternated:

| Change | About 520 files | About 6,000 files |
|---|---|---|
| None | 40 | 66 |
| Text is read as ENUMs | 38, 40 | 80, 89, with frame pointers |
| Pages are copied if their mean has 32 KiB: only the payload | 26, 30 | |
| Page headers are read without locks and seeks; they had been 43% of the profile | 26, 28 | 66, 72, with frame pointers |
| Pages are copied if most rows are in large ones: five columns | 18, 18 | 57, 62 |
| One Thrift protocol for all headers | | 55, 56 |

Copying costs 2.5% in size: 970 MB against 946, and 1,007 for Comet. The pages of the 200 kB files have a few hundred rows and are 10 to 40% larger than new ones, so none is copied.
[The record of 0.2.0](earlier-figures.md#corrections-and-table-growth) has the times.

A batch of more than 256 objects had several local files, which excluded the scan function: 11,622 files took 215 and 247 CPU s, loaded. Those local files are now joined; the gain was not measured.

## Wrong results found on the way

- A batch that runs out of memory repeats its query for parts of its key hashes. With a scan beside the exchange, each pass would have
  repeated the scan's rows, so such a batch is not divided.
- DuckDB rounds `TIMESTAMP_NS` to microseconds in `x::DATE` and `year(x)`. A delete by date in a version 3 table would have removed the last
  500 ns of the day before. A guard now truncates.
