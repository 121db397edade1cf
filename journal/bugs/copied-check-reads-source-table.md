# A copied stored check read the input that had its source's name

**Found by** an independent tester (a model) of the fixes of catalogs and inputs.

**Symptom.** Another engine copied a table's properties, and a backfill of the copy had the source as an input of that name. A violation was published.

**Cause.** Since [copied paths are ignored](copied-properties-rebind-check.md), the check read that input, as in 0.2.0. So did the check of a table
that only 0.2.0 had written [before its rename](stored-check-after-catalog-rename.md).

**Fix.** The name is ambiguous, so `CheckBinder` refuses the job if a stored check reads neither `t` nor the table, but an input with a copied name or
the name of the table's directory. At first that refused every job of such a table that was never renamed, as another tester found. Now a new or
changed check is accepted, and so is every check once a commit has recorded the table's name (`storedCheckReadsInputWithNameOfTableDirectory`).

**Limits.** A check that also reads `t` is accepted: it has the form of an ordinary comparison of the result with an input, and a table named
`gold_invoices` may well lie in a directory `invoices`. A `compact` runs no stored check, and records the name.

**Tests.** `CatalogCorrectionTest.refusesStoredCheckThatReadsInputInPlaceOfTable` failed without the fix in all three cases.
`known-issues/stored_check_misses_unrecorded_name.py` is expected to fail for the first limit.
