# A copied stored check reads the input that has its source's name

**Found by** an independent tester (a model) of the fixes of catalogs and inputs. It is open, and no fix was tried.

**Cause.** Another engine copied a table's properties, and a backfill of the copy has the source as an input of that name. Since [copied paths are ignored](bug-copied-properties-rebind-check.md), the check reads that input, as in 0.2.0. The name is ambiguous, so a fix must refuse the job.

**Test.** `known-issues/copied_check_reads_source_table.py` is expected to fail.
