# The retry of a killed commit published the old time

- **Found by:** an independent tester (a model), who showed that the argument for [a stalled commit](stalled-commit-time.md) does not cover it.
- **Symptom:** A committer was killed after its intent. A retry came 20 s later, and `AT (TIMESTAMP => ...)` showed its rows during those 20 s.
- **Cause:** Intent resolution repeated the stored update, whose metadata had the time of the first try.
- **Fix:** It publishes the same snapshot with the present time: a copy of the metadata file under the same pointer number and base ETag, or the catalog request with another `timestamp-ms`.
  At most one of the updates applies, and resolution finds the job in either. An intent of a path table that is less than a second old is repeated unchanged.
- **Option:** Fencing the intent and building the commit again cannot fence a first version. It would also let `job commit` fail where it now completes the job, for example without its `--base-version`.
- **A regression:** an independent tester (a model) delayed the copy for a first version across a `drop`. The table then existed again without its files, because rule 27 ignores a late first pointer only if its metadata is gone.
  A path table's first intent is therefore repeated unchanged, and keeps the old time. `AmbiguousCommitTest.resolutionOfFirstIntentDoesNotRestoreDroppedTable` replaces the case that asserted its new time.
- **Cost:** One more read and one more write of a metadata file in such a resolution.
- **Tests:** `intentIsDatedAtItsResolution` in `AmbiguousCommitTest` and `CatalogPointerTest`.
