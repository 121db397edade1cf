# A rewrite accepted a damaged value far outside its bounds

- **Found by:** an independent tester (a model), retesting the input fixes.
- **Symptom:** After one flipped bit gave an infinity, or a year outside 1 to 9999, `compact` gave that value a valid checksum.
- **Cause:** `StatisticsVerifier` could not parse such an extreme, and took it for unknown.
- **Fix:** It compares a finite value that is less extreme.
- **Test:** `InputEvidenceTest.verifiesExtremesThatHaveNoIsoText`. Without the fix the damaged file was read.
