# A correction missed a rival's rows of a wider type

- **Found by:** independent testers (models), on histories and on other testers' leads.
- **Symptom:** After a rival widened `int` to `long`, an upsert doubled a key. After `float` to `double`, a delete left a matching row.
- **Cause:** The rival's bounds were decoded and compared with the job's narrower type.
- **Fix:** A correction conflicts if a key or filter column has become wider. A bound of unexpected width is unknown. A job that itself
  widens a filter column records no filter.
- **Test:** `CorrectionSafetyTest.upsertConflictsWithWidenedKey`, `deleteConflictsWithWidenedColumn`.
- **Cost and limits:** Such a race exits 4 even if no row matches.
