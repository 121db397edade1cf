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

Reading the other schemas only after a failure was not enough. `note IN (SELECT note FROM events WHERE day = 2)` bound the inner `note` to the outer table if
only excluded files had that column, and matched every row. Such subqueries and natural joins now read one footer of each excluded directory.
