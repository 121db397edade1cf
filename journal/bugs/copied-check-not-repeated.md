# A check of a copied table did not run again after a rival's commit

- **Found by:** an independent tester (a model), retesting the table fixes.
- **Symptom:** Two overlapping appends published one id, although a stored check forbade that.
- **Cause:** `CheckRunner` cached a passed check unless it named `base` or the table's present name. It ignored former names.
- **Fix:** A check that has a former name runs on each head. Only checks of the job's result and pinned inputs are cached.
- **Cost:** One GET of the proposed metadata for each cached check.
- **Test:** `InspectionTest.checkOfFormerNameRunsAgainOnNewHead`.
