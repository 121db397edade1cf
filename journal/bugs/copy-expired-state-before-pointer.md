# A killed copy made its target claim an expired job

Found by an independent tester (a model), retesting the recovery fixes. A job committed and expired between two copies, and the
second was killed before its pointer update. Once the target had reused and expired that version number, it refused the job's id as
already published. After the step that the error advises, the job reported success without its rows.

**Cause.** `copy` wrote the second copy of the job's state before its pointer update, and that record counted as proof. Writing it
only afterwards would leave the id unprotected after a kill between the two.

**Fix.** Before the update, the record has that update as its `intent`, and counts only if the head or a pointer record shows that
it happened. Afterwards `copy` rewrites it without the intent.

**Test.** `TableCopierTest.interruptedCopyReservesExpiredIdOnlyIfPointerMoved`, which interrupts every request.

**Cost.** One more PUT for each expired job that is new to the target.
