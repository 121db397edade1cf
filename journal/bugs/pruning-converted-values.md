# Pruning dropped matching rows

Found by independent testers (models), on formats and in a code review. Test: `ConvertedValuePruningTest`, which compares filters with full scans.

| Rows were dropped | Cause | Fix |
|---|---|---|
| Of an imported file in Spark's legacy calendar | The manifest's bounds are not rebased, but the values are | Limits before 1900 are widened |
| By a filter on pandas' unnamed index | A generated column was pruned as NULL | Its range is unknown |
| Of a file that replaced one of the same name and size | Footers without an ETag were cached across jobs | They are cached only if the file name has a UUID; others cost a request each time |

A filter on an earlier version also crashed after a `truncate` column was widened, because the transform was bound to the current type.
