# A restored open job mixed two computations of a stage

Found by an independent tester (a model), testing the operator's tools. Its retry published 80,000 rows with about 70,000 distinct
keys.

**Cause.** A backup does not hold a job's records from one moment. Producers without a record ran again, beside consumers of their
earlier output.

**Fix.** `repair --accept-pointer` gives every unfinished job new generations, and reports it in `restartedJobs`.

**Test.** `RestoreTest.acceptedPointerDiscardsRecordsOfOpenJob`.

`TableRepairerTest` asserted that `--accept-pointer` changes nothing beside a COMMITTING job. That was this bug: such a table
cannot be told from a restored one. It still asserts that for plain `repair`, for a dry run and for a table without unfinished
jobs, and now also that the job starts again and commits once.
