# A lost state let an append commit again after a catalog had expired it

- **Found by:** the project; it was a known issue, left by [an earlier fix](lost-state-doubles-append.md).
- **Cause:** The next commit removes a job's table property, and other engines expire its snapshot. The state was then the only evidence.
- **Fix:** A commit stores the second copy of a state, `_pointers/jobs/<id>.state`, before it removes that job's property. `gc` stores it for
  the jobs of earlier releases. An id that has one, under any name that the table has had, is refused.
- **Cost:** One PUT in each try of a commit, one GET beside planning, and two listings in `gc`.
- **Impossible:** If an earlier release's job has lost its snapshot, files and state before a copy exists, or the copy is lost too, and the
  metadata log has moved on, no object holds its id. The retry then gets the same answers as a new job.
- **Tests:** `CatalogExpiryTest`. A path table [also uses its metadata log](lost-state-in-metadata-log.md).
