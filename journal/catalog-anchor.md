# A parent for a catalog table's first snapshot

**Problem.** Iceberg's builders skip the check of the sequence number for a snapshot without a parent, so a fence could not stop a delayed first commit. The first
snapshot therefore named an invented parent. Lakekeeper's main branch refuses that (`ensure_snapshot_continues_table`), so its empty tables were refused at open.

| Option | Result |
|---|---|
| Add a parentless snapshot and the job's in one request, and remove the first | The parentless one sets the table's sequence number, so the second always passes. It is no better than no parent |
| Create the table with a snapshot, under `assert-create` | It misses existing empty tables, and a resend after a drop would create the table again with its old UUID |
| An anchor in every catalog table | Every first version would be 2, and every table would show a tag that most catalogs do not need |
| An anchor under the requirement that its tag is absent | Built first. pyiceberg's update code refuses any requirement on another ref than `main` in a table without snapshots |
| **An anchor with an id derived from the table's UUID, only after the probe's valid fence was refused** | The tag retains it, and the builders refuse a second snapshot with its id |

A second anchor matters because it could lower the sequence number; `OMIT_ANCHOR_TAG` in `model/catalog.pml` then publishes an aborted job. The model also found that one delayed
request for the first anchor does that, if another engine fills the table and replaces it by an empty one meanwhile. No requirement covers that, so it is an assumption of the model.
