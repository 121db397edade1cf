# Pruning directories before their files are opened

A query of one day read the footer of every file below its prefix. An archived, unfinished or older day therefore stopped it. The filters come from the
bound query, and binding needs the schema of the files, so the two depend on each other.

| Option | Outcome |
|---|---|
| Read every footer, and defer the errors | Not built: the requests still grow with the excluded files |
| Prune by the conditions in the syntax tree | Not built: it needs SQL's scopes, outer joins and windows a second time, and a mistake loses rows |
| Bind on one sample file, then plan again | Not built: every query plans twice, and the sample is usually an excluded file |
| Predict from the syntax tree, and verify with the plan's own filters | Chosen |

The prediction may be wrong, because a plan is accepted only if its scans exclude every directory that was not opened. In `DirectoryPruningTest`, a query of
one of four days sends requests for one file. A wrong prediction costs another planning pass.

A column that the files also store prunes nothing here. Trusting the directory would silently drop the rows of a file that contradicts it.

## Names and types must not depend on the pruning

`note IN (SELECT note FROM events WHERE day = 2)` bound the inner `note` to the outer table if only excluded files had that column, and matched every row.

| Option | Outcome |
|---|---|
| Read the other schemas only after planning fails | The captured name binds, so nothing fails |
| Find subqueries with unknown names in the syntax tree, and read one footer of each excluded directory | Missed select aliases, `SELECT *, 1 AS note` in a subquery, a directory's later files, and CSV and JSON |
| Open every directory if the query has any name that the opened files lack | Not built: every join with unqualified names, and every `GROUP BY` alias, would read all footers |
| Bind the query once for each such name, with a column of that name added | Chosen |

The binder decides, so no scope rule is written a second time. An equal plan proves that the name cannot be captured. So do an ambiguity and a `GROUP BY` error,
with which the unpruned query has no result at all. Anything else reads the columns of all excluded files.

An excluded `month=-` with only an empty file made `month` text, because only opened files were known to be empty. The type is now inferred once for each
listing. Only the lexical classes of the values decide it, so one file with rows for each class is enough, and a listing with one class reads no footer.

The types of stored columns still come from the opened files alone. Knowing those of the others is the cost that pruning removes.

