# `SELECT *` omits a column that only excluded directories have

**Found by** an independent tester (a model). **Open:** no fix is possible while excluded directories stay unopened.

**Symptom.** `FROM feed WHERE day = 1` lacks the column `note` of `day=2`. With a filter on a stored column, it has `note`, and only NULLs in it. No value is lost.

**Proof.** Take two inputs with equal listings, which differ only in whether a file of `day=2` has `note`. A planner that opens no such file sees the same
bytes for both, and so gives both the same columns. It must therefore read the footer of every excluded Parquet file, since one for each directory
[misses later files](../directory-pruning.md), and a sample of every excluded text file.

**Why that is worse.** `DirectoryPruner` can already do it, and does when such a column could capture a name. For every star, the nightly load of one day would read the
footers of all days, and a damaged CSV file of another day would stop it, although `docs/inputs.md` promises that it does not. An append would also add every
column that the feed ever had. If unreadable files were skipped, the columns would depend on which files are archived, which is this bug again.

**Three designs were built, and all were undone.** Each bound the query with one more column to find a star that defines the result's columns, and only then read every excluded Parquet footer or a
sample of all JSON files. Appends and `INSERT` read nothing more, and unreadable files were skipped. That gave the missing columns. But a star's order matters wherever SQL pairs columns by position.
An independent tester (a model) showed that with the days `id, net` and `id, tax, net`, whose whole input has the order `id, net, tax`:

| Design | Commit | Outcome |
|---|---|---|
| The whole input's order, if there is a further column | `348205f4` | The second day kept its own order. `UNION ALL`, a staging table and `INSERT ... SELECT *, 'dhl'` swapped `net` and `tax`. A check of the names refused an `INSERT` with named columns |
| That order for every star that defines columns | `1c4a7756` | A write into an existing table still had the day's order. `INSERT ... EXCEPT` doubled a row, `DELETE ... NOT IN` deleted one, and `BY POSITION` swapped the two. It also changed the order that release 0.4.0 gave |
| Further columns only if the files only ever appended or removed columns | `106e5b75` | It passed its own tests, but no independent tester saw it, and it left the bug open for other feeds |

Without these changes, the statements that failed are refused for their column count. The whole input's order in every statement would be consistent, but a table that 0.4.0 created from the second day
would then silently get swapped columns. A missing column of NULLs is the smaller fault. The third design is the one to continue.

**The order is a bug of its own,** which was found during that work and is partly open: with a table of `id, net, tax`, an `INSERT` of `FROM feed WHERE day = 2` without `BY NAME` swapped two columns, and one DuckDB does not.
That statement is now refused by the [rule of `MERGE`](merge-star-swaps-columns.md), and no star changed. The check needs all of these: no column list, `BY NAME` or `BY POSITION`;
an outermost select list that is a plain `*`; a file input; and a result with exactly the table's names in another order. `InsertColumnOrderTest` failed without it.
It also refuses a deliberate swap in a subquery under such a star, and a star over a table when a file is only its filter. Both need `BY POSITION` now.
An independent tester (a model) compared 224 `INSERT` and `MERGE` statements before and after: the only differences were 39 such refusals.

Other forms still swap: `UNION ALL`, `EXCEPT`, `feed.*`, `COLUMNS(*)`, `unnest(feed)`, a star with `EXCLUDE` or further items, a column list, a staging table, a table with other names, and `WITH ... INSERT INTO t (query)`, whose outermost star the parser adds.
`#2` and a list of column aliases differ likewise. `known-issues/filtered_star_swaps_columns.py` shows the first.
