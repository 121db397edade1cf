# `drop` could leave the state of a job that it had aborted

- **Found by:** a developer (a model), searching for the cause of [the incomplete job list](job-list-omits-rewritten-state.md) elsewhere.
- **Symptom:** In a test with stale listings, `drop` ended while an ABORTED state remained. It was not shown on a real store.
- **Cause:** A state that was rewritten during the first wait was aborted only in the second pass. That write hid it again, so the pass found nothing and was the last.
- **Fix:** A pass that aborts a job is followed by another.
- **Test:** `TableDropperTest.deletesStateThatItsOwnAbortHidesFromListings`.
