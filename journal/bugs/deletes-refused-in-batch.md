# A full store refused deletes

Found by an independent tester (a model) of the store. Below 64 MiB, 40 of 60 bulk deletes got 507 beside lease renewals.

**Cause.** Deletes shared batches with writes that may use the reserve, and a batch is refused whole.

**Fix.** After the first refusal, deletes get batches of their own. A delete in that first batch answers 503, which clients
retry.

**Test.** `FullDiskTest.deletesSucceedBesideRefusedReserveWrites`.
