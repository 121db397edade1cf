# Rewritten rows get new row ids, and sorted files state no sort order

**Found by** [the check against the specification](../specification-check.md). Both are open, and no column's value is wrong. The designs below were
examined, and neither was built, because each changes a record that release 0.2.0 reads in a rolling upgrade.

**Row ids.** A rewrite would select `coalesce(_row_id, first_row_id + position)` and the last sequence number as two more columns, and stop copying
pages. A worker of 0.2.0 accepts such a plan, and fails the job because `_row_id` is not in its schema. Only a new version of the plan record keeps
the job from that worker.

**`sort_order_id`.** Fragments do not say whether a file is sorted, and the files of `job stage` are not. The plan does not name an inherited order,
which a rival can replace. A new order gets its id at the commit, after the manifests were written. A wrong id lets a reader skip a sort, whereas 0
is always valid. Keys with UUIDs or floating-point zeros could never state an id, since Iceberg's Java library orders them differently.

**Tests.** `known-issues/rewrite_changes_row_ids.py` and `sorted_file_has_no_order_id.py` are expected to fail.
