# Row lineage in rewrites

In format version 3, a compaction gave every row a new id, so a consumer of changes saw the whole table as deleted and inserted. Only workers of
release 0.2.0 prevented the fix, and coordinators now refuse those.

A rewrite selects `coalesce(stored id, first_row_id + position)`, and the same for the last sequence number, as two more columns. The inherited
values reach the stage as constants of each file, like partition values, so no reader changed. Computing them inside the reader was rejected,
because a file can store an id for some rows and NULL for others, and both readers would need that logic.

A table with its own column `_row_id` gets no lineage, since a file cannot have both. An upserted row gets a new id, which the specification
allows for a writer that replaces rows by key.
