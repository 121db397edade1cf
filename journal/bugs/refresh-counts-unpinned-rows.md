# A refresh counted rows that neither run had pinned

- **Found by:** an independent tester (a model).
- **Symptom:** After an append, a compaction and a delete or update, a refresh with a moved filter kept a deleted key or missed a corrected row. It
  also failed on a cast of a deleted row, and of a new row that only the old filter accepted.
- **Cause:** `FileChanges` skipped compactions, so a row could be in an added and in a removed file that no run had read. The new filter saw one copy
  and the old filter the other. The rows between the two filters were searched in all current files, including the new ones.
- **Fix:** Compactions are skipped only if every added file is current, or every removed file was pinned by the base version. Otherwise the two
  pinned states are compared directly. Rows between the filters are searched only in files whose rows both runs had. Cancelling raw rows before the
  filters was rejected, because it loses pruning, and `TRY` because it cannot cover a filter that prunes. Cost: with changes of rows both before and
  after a compaction, the refresh reads the compacted files, or runs in full.
- **Test:** `RefreshVisibilityTest`.
