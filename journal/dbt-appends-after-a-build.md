# dbt appends after a build

A model with a `job_id` and `is_incremental()` loads all history in its first run or a full refresh. An id that had not run yet then appended its rows
a second time. In the other direction, an id that had run before a full refresh was skipped, although the refresh may have removed its rows.

| Option | Why it fails or holds |
|---|---|
| Refuse new rows that equal a present row | Misses duplicates with `now()`, a row number or a changed lookup value |
| Refuse an append that reads a file that the build read | Misses a source that was rewritten, as every `table` model is each night |
| Take the partition column as the key | Misses a table that is partitioned by its load date |
| Search the model's text for `is_incremental` | Misses macros, `flags.FULL_REFRESH` and `load_relation(this)` |
| Render the model again as an append, and compare the SQL (chosen) | Equal SQL proves that the build is the data of its own id, so such a model needs no configuration |
| A declared `job_key`, checked inside the append (chosen for other builds) | Only the author knows which column identifies an id's data. It costs a scan of that column |

These were compared by counterexample, not by measurement. Each build also starts a new namespace of script ids, which fixes the skipped id.
