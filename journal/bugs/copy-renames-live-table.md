# A copy onto a table with a tombstone renamed its files and misnumbered its records

- **Found by:** an independent tester (a model).
- **Symptom:** `gc` beside a failback deleted live files. A restore in place repaired nothing. A copy wrote pointer records ahead of the pointer, so that the table was refused, or left a gap that hid a restored pointer. Each exited 0.
- **Cause:** Names and numbers were derived from the tombstone alone, although an existing target has its own.
- **Fix:** Both now continue the target's head. A job that it references keeps its suffix (`TargetNames`), and numbers follow the update that both tables share (`PointerRecordCopier`). Letting `gc` notice renamed files was rejected: it can delete them before the pointer moves. An update reads the target's manifests once more, and a refusal can read all of the source's pointer records. `model/drop.pml` finds the bugs with `OMIT_FILE_NAMES_OF_TARGET` and `OMIT_POINTER_NUMBERS_OF_TARGET`.
- **Test:** `TombstoneTest`.
