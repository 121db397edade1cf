# `SELECT *` omitted a column that only excluded directories have

**Found by** an independent tester (a model). **Open** for an input whose files insert a column before others, restore one, or reorder them.

**Symptom.** `FROM feed WHERE day = 1` lacked the column `note` of `day=2`. With a filter on a stored column, it had `note`, and only NULLs in it. No value was lost.

**Cause.** The schema came from the opened files alone. No planner can do better without reading the others: two inputs with equal listings can differ in one column of one file,
and one file for each directory [misses later files](../directory-pruning.md). The bug was first left open for that cost, and because a damaged file of another day must not stop a load.

**Fix.** `StarChecker` binds the query with one more column in the input. If that changes the result's columns, the planner reads every excluded Parquet footer, or a sample of all
JSON files, and skips what it cannot read, for which one DuckDB has no result at all. It plans again only if there is a further column, so other feeds keep their plans and types.
If the query is invalid with that column, as a positional `UNION` can be, the first plan stands. The files of a CSV input must have the same columns, so none is read.

| Statement | Reads the excluded files |
|---|---|
| Names its columns, or has `*` only in a subquery | No |
| An append, upsert, `INSERT` or `MERGE` into an existing table; a check | No. The table keeps its columns, and a further one would be NULL or an error |
| `*` in a query, a new table or an overwrite | Yes |
| `COLUMNS`, or `*` with a pattern | Yes, also for an existing table, so that a hash of all columns is the same in every statement |

**Cost.** Those statements plan like one without a filter: [about 10 s](../planning-time.md) for the footers of 250,000 files, which was not measured again, or one more sample of 256 MB.

**Options that were rejected, by reading.**

- Opening all JSON directories, as a captured name does. The selected day would get a fraction of the sample, and a malformed row of another day would fail the job.
- Putting the further columns last. A table that was created from a day with `a, b` would get `a, b, c`, and a positional `INSERT` of a day with `a, c, b` would swap two columns.
  That swap existed already for a table that was created without a filter. Such an `INSERT` now fails its first planning pass, and gets the order of the whole input or is refused.

**Two versions swapped columns,** as another independent tester (a model) showed with the days `a, b` and `a, c, b`. The whole input has the order `a, b, c`.

| Version | Wrong rows |
|---|---|
| The whole input's order, if there is a further column | The second day kept its own order, so a `UNION ALL` or a staging table swapped `b` and `c` |
| That order for every star that defines columns | A write into an existing table reads no excluded file, so `EXCEPT`, a row in `NOT IN`, or an `INSERT` after a renaming still swapped them |
| That order for every statement (not built) | A table that release 0.4.0 created from the second day would silently get swapped columns after the upgrade |

So `ColumnOrder` checks that every selection of the files has one order, and otherwise no column is added. A missing column of NULLs is the smaller fault.
The check of an `INSERT` was at first defeated by one unnamed constant, and refused named columns beside any star. It now reverses the input's columns to find those that a star supplies.

A struct's fields still come from the opened files, like every other type.

**Test.** `DirectoryPruningTest.starHasColumnsOfExcludedFilesInInputOrder` and `InferredTypeTest.starGivesColumnsOfEveryDirectoryOneOrder`.
`known-issues/excluded_directory_hides_column.py` shows what remains.
