# Copied properties made a stored check read its own table

- **Found by:** an independent tester (a model), retesting the fixes of catalogs and inputs. [An earlier fix](stored-check-after-catalog-rename.md) caused it.
- **Symptom:** Another engine created `refunds` with the properties of `invoices`. Its check bound the input `invoices` to `refunds`, and a violation was published.
- **Cause:** `stagewrite.state-paths` has no table UUID, so a copied value counted as former names.
- **Fix:** The paths are ignored if the job properties, which each commit sets with them, have only other tables' UUIDs. The first commit then replaces them.
- **Test:** `CatalogCorrectionTest.copiedPropertiesDoNotRebindInputOfStoredCheck` failed without the fix.
- **Limits:** A copy of that property without the job properties, or onto a table that has its own, looks like a rename.
