# An independent check of the scan, the exchange and the upload path

A model that wrote none of the code checked the data paths that changed since b5cd36b: first by reading them,
then against plain DuckDB on the same files. The drivers were temporary; each fix has a test in the suite.
No valid input gave a wrong result.

## Faults that were fixed

| Fault | Fix | Test |
|---|---|---|
| Eight batches of 1,500 string columns exhausted a 1 GB heap, in which b5cd36b succeeds. The scan's estimate left out 160 KiB of block buffers for each column. | The estimate counts them. | `ScanPropertyTest` |
| The scan kept any number of page headers, with their statistics. Found by reading. | At most 200,000, without statistics. | `MalformedPageTest` |
| A lambda in the key or filter of a rank-1 window failed planning: its parameters were taken for input columns. | Only its captures count. | `FirstRankTest` |
| A corrupt run of booleans was read as its lowest bit, where DuckDB reports an error. | A run's value must fit its bit width. This replaces the check of each definition level. | `MalformedPageTest` |
| A corrupt length of definition levels reached the native allocator, whose error named no object. | It is compared with the page's size. | `MalformedPageTest` |

## Runs

| Subject | Cases | Result |
|---|---|---|
| Files from pyarrow, Polars and DuckDB, with 19 types, both page versions and six codecs | 150, of which the scan takes 110 | Equal |
| Jobs with filters, joins, key ranges, exchanges and rank-1 windows; 60 over files with different schemas | 518 | Equal after the lambda fix |
| Mutated page bytes and header fields, in a 256 MB heap, after the two decoder fixes | 30,000 | No crash, hang or different rows |
| Rank-1 windows over 9 million rows, in a 384 MB heap | 3 | Equal |
| Iceberg inputs bucketed by eight key types | 17 jobs | Equal |
| Parallel listing of non-ASCII keys on a three-node store | 5 prefixes of about 14,000 keys | Each key once |
| Fragmented, pipelined, aborted and refused uploads, read back through three nodes | 1,434 | Equal, or absent unless acknowledged |
| The connector's files, read by pyarrow, Polars and DuckDB | 40 | Equal |

In 30 mutations DuckDB reported an error and the scan returned the original rows, as when a column of NULLs has a damaged
dictionary. In one, DuckDB's own reader failed and the error named no object; that did not repeat.
The placement header, the commit's file checks and empty listing pages were only read.

## What remains

- The heap estimate assumes that a page's strings have similar lengths. With three strings of 22 MB in one of 60,000
  rows, two slots exhaust a 384 MB heap, in which b5cd36b succeeds. They succeed with the recommended 384 MB for each slot.
- A reducer keeps the footers of its segments on the heap: about 100 MB for 2,048 map batches and 60 columns. The
  prefetch limit counted a reducer as having no input, so a slot could hold up to 32. It now counts as 160 MB, which allows two.
  That costs nothing measurable. `reference --query container_totals --runs 2`, three alternating invocations on an idle machine,
  took 10.3 s (8.9 to 11.9) before and 10.4 s (8.8 to 12.2) after.

## A wrong guess

`string_agg` after an exchange seemed to lose the input order. The join that wrote the test's input files had reordered them.
