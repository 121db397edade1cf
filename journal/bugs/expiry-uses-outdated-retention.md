# Automatic expiry ignored a new retention

**Found by** an independent tester (a model).

**Symptom.** `ALTER TABLE` turned maintenance off and raised the retention to a year. The coordinator then expired a version that both settings keep.

**Cause.** A visit read the properties once, and could then wait a minute for other jobs' planning. The expiry read the head again, but not the properties.

**Fix.** Each try takes the switch, the retention and the table's UUID from the head on which its update is conditional. Compaction checks the switch before it starts and before it commits.
Reading the properties again after the wait would only have shortened the window.

**Test.** `MaintenanceTest.expiryUsesPropertiesThatChangeDuringTheVisit`.
