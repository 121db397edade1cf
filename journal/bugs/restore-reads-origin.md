# The repair of a moved backup of 0.1.0 needed the original store

**Found by** an independent tester (a model) of the operator's tools.

**Cause.** `TableRepairer.wasPublished` read a manifest list at its recorded location. **Fix.** It reads it in the backup.

**Test.** `TableCopierTest.repairOfMovedTableSendsNoRequestToItsOrigin` failed without the fix.
