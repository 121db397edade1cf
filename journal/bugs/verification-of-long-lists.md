# The verification of another engine's long lists ran out of memory

- **Found by:** an independent tester (a model), retesting [the verification of nested values](rewrite-nested-damage.md), which caused it.
- **Symptom:** `compact` and `delete` failed with "Cannot verify" on an intact file of 2,100 lists of 40,000 doubles.
- **Cause:** `list_transform` copied each list twice, in an engine with one core's share of the memory.
- **Fix:** A list of primitive values is aggregated without a copy. One field of a list of structs is still copied.
- **Test:** The tester's script passes. It needs 84 s and several GB, so the project has no test of the memory; `InputEvidenceTest` checks the results.
