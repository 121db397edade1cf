# A partition overwrite kept the rows of a NaN with the other sign

- **Found by:** an independent tester (a model), on other testers' leads.
- **Symptom:** The old NaN row stayed beside the new one.
- **Cause:** Partition values were compared as bytes.
- **Fix:** Every NaN is encoded alike.
- **Test:** `CatalogInheritanceTest.nanOfEitherSignIsOnePartition`.
