# A plan of release 0.4.0 used a replaced view, or committed to a later table

- **Found by:** the project; it was a known issue.
- **Cause:** Those plans record neither the texts of their views and macros nor their table's UUID.
- **Fix:** The plan has the expanded query. A new submission resolves the request's names. If one is a view or macro, it plans the request once more, and needs `--restart` if it gets another text.
  The plan also has the time at which its planning began. At a location with a tombstone, a table with only later snapshots may be another, so the commit is refused.
- **Rejected:** Refusing every such plan, because open jobs must survive the upgrade. The ages of the records, which a copy of the warehouse resets.
- **Regression:** The first fix planned every request, so a new, incomplete input file blocked a job without views. An independent tester (a model) found it.
- **Cost:** One planning for each resumed job of 0.4.0 that names a view or macro; its present inputs must be readable. A needless `--restart` if the two releases spell the expansion differently, or if the base has expired at a location with a tombstone.
- **What remains:** A view that was replaced by a table of the same name, and a clock that is wrong by more than the planning took.
- **Tests:** `ChangedDefinitionTest.planOfEarlierRelease*`.
