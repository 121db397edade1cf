# Readable columns were refused for BYTE_STREAM_SPLIT

- **Found by:** an independent tester (a model), retesting the fixes of catalogs and inputs. [An earlier fix](byte-stream-split.md) caused it.
- **Symptom:** `SELECT item.id` was refused if another field of the struct was a decimal in that encoding. So was a decimal column of NULLs. Release 0.2.0 reads both.
- **Cause:** The check refused a column for any of its leaves, and ignored null counts.
- **Fix:** A column is refused only if every leaf has undecodable values. The refusal of other structs is undone, because the check does not know which fields a query reads.
- **Tests:** `ByteStreamSplitTest.readsOtherFieldOfStruct` and `readsColumnOfNulls` failed without the fix. `refusesFixedLengthColumnAtSubmit` now has a struct of one field.
- **Open:** A query of such a struct's undecodable field fails in its batch, as in 0.2.0 (`knownIssueUndecodableStructFieldFailsAfterSubmit`).
