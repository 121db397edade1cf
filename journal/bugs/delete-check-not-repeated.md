# A delete's check did not run again after a rival's commit

- **Found by:** independent testers (models), on histories and on corrections.
- **Symptom:** Two deletes emptied a table whose stored check forbade that.
- **Cause:** A passed check was cached unless it named the table or `base`, but for a delete `t` is the whole version.
- **Fix:** The checks of a delete or a compaction are never cached.
- **Test:** `CorrectionSafetyTest.checkOfDeleteRunsAgainAfterRival`.
