# Each median exchanged all columns again

- **Found by:** an independent tester (a model).
- **Symptom:** The plan of n medians of a hot key, or of a large input, had six stages for each, and its exchanges grew with n².
- **Cause:** Each argument had a window with its own order, and each window passed on the columns of all others.
- **Fix:** A row is repeated for each argument, with the argument's index and one value. One window numbers the values of each key and index. Arguments of one type share a column.
  For six medians of 4.6 million hot rows, the plan has 10 stages in place of 40, and its hot stages write 40 MB in place of 680 MB. The CPU time is the same, 43 s against 41 s in single runs, because every value is still sorted.
- **Test:** `HotKeyTest.numbersTheValuesOfAllQuantilesInOneWindow`.
