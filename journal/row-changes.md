# One row change, by positions

## Problem

An upsert, a delete and an overwrite with a condition each found their files with one query, and repeated that query's join or condition to
rewrite them. `UPDATE`, `MERGE` and refreshes would have added three more forms. None could write a deletion vector, so changing 183,000 rows
of a table rewrote all of its 28 million.

## Design

Every row change now produces the positions of its matching rows, as one bitmap for each file, in Iceberg's deletion vector format. The job
either publishes the bitmaps, or gives them to the rewrite as the deletes of its input files. A rewrite is then a plain scan, as in a compaction.

Only the first two rows below have a second option that was built.

| Question | Chosen | Rejected |
|---|---|---|
| The exchange of a statement's rows | Arranged by the table's layout. The writer and the search for positions both read it | A plain exchange, followed by the usual layout stages (commit 6ce210c1). It had one more stage, and exchanged every written row again |
| A statement's values | One `CASE` over the clauses returns a struct. A column that all clauses copy from one column bypasses it | All columns in the struct. DuckDB evaluates that `CASE` twice, for the filter and for the projection. The gain was not measured alone |
| The join of a `MERGE` | One outer join | A union of an inner join and two anti joins, which gives each clause the right scope for free, but reads the target's keys up to three times |
| Names in a `NOT MATCHED` clause | The binder reports each ambiguous one, which then gets its side's alias | Resolving scopes ourselves, which would have to know subqueries and lambdas |
| Bitmaps of one file | From one batch, so positions are hashed by file | From any batch, and united later. A hash join would give partitions times files bitmaps |
| File ids | Sequential | In the order of their hashes. That was needed only while the rewrite joined an exchange |
| The filter of rule 18 for a statement | From a second plan over empty inputs | The filters of the real plan. Two sides of a join prune each other by their key bounds, which a rival's rows need not respect |
| A `MERGE` that resembles an upsert | Planned as any other | Running it as an upsert. That differs for repeated and NULL keys, and loses the row ids |

The model showed that a `MERGE` needs one more condition than an upsert. A row that it matches and leaves unchanged prevents an insert, so a
file that it only read must still be live. The model also allows every row change to pass over compactions of other files.

The commit checks that the rows of the removed files, the new and the dropped vectors and the matched rows add up. With the union of the earlier
vector removed on purpose, that check refused the commit.

## Measurements

A cluster of one store and one worker, on a machine whose load average was 25 to 110, so CPU seconds are more reliable than wall times. The table has
28 million rows and 683 MB in 38 files. All methods in the first table gave the same row count, and each was checked against DuckDB or by `verify`'s checksum.

| 183,263 rows in every file, of which 164,999 exist | Wall, s | CPU, s | Written |
|---|---|---|---|
| Release 0.3.0, upsert; three runs through the command line | 10.2, 11.4, 11.8 | 23.9, 24.0, 23.1 | Not recorded |
| Upsert, alternating with it | 6.0, 6.5, 10.2 | 18.8, 17.6, 18.2 | 685 MB |
| `MERGE`, alternating with it | 9.1, 9.4, 11.4 | 22.4, 21.8, 20.7 | 686 MB |
| Upsert with deletion vectors; three runs through the HTTP API | 1.4, 1.3, 0.9 | 2.3, 2.4, 2.2 | 6 MB |
| `MERGE` with deletion vectors, alternating with it | 1.9, 1.9, 1.5 | 5.2, 5.5, 5.0 | 7 MB |

The upsert's gain over 0.3.0 includes a faster copy of scanned rows, which was not measured separately.

| 9.3 million rows, with deletion vectors; two runs, not checked | Wall, s | CPU, s | Written |
|---|---|---|---|
| Upsert | 5.5, 4.4 | 17.3, 14.7 | 249 MB |
| `MERGE` | 10.8, 8.4 | 36.8, 32.6 | 308 MB |

So a `MERGE` is as fast as the upsert of 0.3.0 while rewrites dominate, and takes about twice the CPU of today's upsert without them. An upsert
writes its rows where it reads them, and exchanges only keys. A `MERGE` exchanges whole rows for its join and again for its layout, and the join
loses their order, which costs 24% in file size.

## A sort that nobody needed

A profile of a `MERGE` showed "scan, sort, join". `JoinClusterer` sorted all keys of the target, because the estimate gave each source row many matches.
That stage writes no file, so it is no longer clustered. The filter `change IS NOT NULL` is also omitted where every row meets a clause. The two were measured together,
on 12 million rows with deletion vectors and a busy machine, by the job's profile.

| Source rows | `MERGE` before, one run | After | Upsert, alternating |
|---|---|---|---|
| 131,000 | 1.11 s | 0.58, 0.51; 2.13 as a cluster's first job | 0.49, 0.48, 0.68 |
| 4.3 million | 2.45 s | 1.69, 1.28, 1.47 | 1.84, 1.62, 1.75 |

The keys followed the order of the table's files, so the join needed no exchange. With scattered keys a `MERGE` still exchanges whole rows; that was not measured again.
