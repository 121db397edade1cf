# The read token shows each job's SQL

**Found by** the developers (models), as a known limit. It is open.

**Cause.** One token opens the catalog, the status page and the profiles.

**Check, from the manual.** The catalog's readers also hold a storage key. On the bundled store, the reader key reads and lists
`_jobs/<job>/plans/` and `_jobs/<job>/profile`, which hold the same SQL, so the token adds nothing. With the narrower dashboard policy for AWS in
`docs/deployment.md`, it does show more.

**Not fixed.** A fix needs a third credential, or takes the status page from a token for which 0.2.0 documents it.

**Test.** `known-issues/read_token_shows_job_sql.py`, which is expected to fail.
