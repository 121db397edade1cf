# The first `copy` after an upgrade made a backup of 0.4.0 unreadable

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** Release 0.4.0 had left a pointer record ahead of the backup's pointer. `copy` moved the pointer just below it and exited 0, and every command then took the pointer for a restored one.
- **Cause:** The copy numbered its update from the target's pointer alone.
- **Fix:** It numbers the update above the target's highest record, at the cost of one listing. A target with commits of its own is still refused by their states.
- **Test:** `CopyRaceTest.numbersItsUpdateAboveRecordsThatAreAheadOfTheTarget`.
