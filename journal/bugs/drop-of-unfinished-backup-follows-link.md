# `drop` of an unfinished backup deleted the live table's files

Found by an independent tester (a model), retesting the recovery fixes. The table's `data` was a symbolic link, which `cp -a` copied
as a link. `drop` of a backup that had no pointer yet followed it.

**Cause.** `drop` looked for links only if readable metadata named another location.

**Fix.** It also looks if there is no readable metadata, unless the drop marker shows that an earlier `drop` passed the check.

**Test.** `RestoreTest.dropOfCopyWithoutPointerDoesNotFollowSymbolicLink`; `finishesInterruptedDropOfTableWithSymbolicLink` covers
the exception.

**Cost.** An original table without readable metadata is refused too until its links are removed, and the files behind them remain.
