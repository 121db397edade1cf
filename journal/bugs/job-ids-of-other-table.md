# A job was reported as committed in a table that lacks its rows

- **Found by:** independent testers (models), on corrections and on leads.
- **Symptom:** A job wrote nothing and exited 0 in a table with copied properties, and in one that was dropped and created again.
- **Cause:** The property `stagewrite.job.<id>` named no table, and only some readers of a final state compared its UUID.
- **Fix:** The property holds the UUID. A value without one counts unless the table's history contradicts it. `JobStateMachine.findState`
  compares the UUID for every reader.
- **Test:** `CatalogJobIdTest.copiedPropertyIsNoEvidenceOfCommit`, `propertyWithoutUuidIsEvidenceUnlessHistoryContradictsIt`,
  `outcomeOfDroppedTableIsRefusedForItsSuccessor`.
- **Cost and limits:** A missing or final state takes one load of the table, if the process has none yet.
