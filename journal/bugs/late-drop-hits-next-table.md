# A delayed request of a dropped table hit the next one

- **Found by:** an independent tester (a model).
- **Symptom:** After a stalled link or a paused store node, `DROP TABLE t; CREATE TABLE t` exited 0, and the new table was later deleted, or refused as being dropped. A delayed first pointer update made the name unusable.
- **Cause:** `If-None-Match: *` holds again after a drop, and neither the marker nor the pointer said which table it was for. A resent PUT of the marker got 412, and so skipped the second comparison of the UUID.
- **Fix:** The tombstone counts finished drops, and a marker applies only under the count that was read before the table was identified. A pointer that the tombstone covers and whose metadata is gone counts as absent. A UUID in the marker was rejected, because a restored copy has the same one. Replacing the marker by a flag in the tombstone was rejected, because a corrupt tombstone would then stop a live table, and markers of 0.4.0 must still be read. A drop costs one more write, and one more read for each page; a commit costs nothing. `model/drop.pml` finds both bugs with `OMIT_DROP_COUNT_IN_MARKER` and `OMIT_POINTER_OF_DROPPED_TABLE`.
- **Test:** `RepeatedRequestTest`.
