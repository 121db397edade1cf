# A table was created above another while listings failed

- **Found by:** the project; it was a known issue.
- **Cause:** The checks of a new table's location took a failed listing for an empty one, so that no job would depend on listings. That also hid another engine's table.
- **Fix:** Only a denied listing is ignored. A query's own job creates no table, and skips the check.
- **Cost:** A table's first job cannot open during an outage of listings, and fails with `STORE_UNAVAILABLE`. Its commit, and every later job, need none.
  Three tests that created a table during such an outage now open its first job before it, or get an empty listing.
- **Rejected:** A marker in each ancestor of a table. A writer needs no access there, and existing tables have none.
- **Test:** `ForeignTableTest.createsNoTableWhileListingsFail`.
