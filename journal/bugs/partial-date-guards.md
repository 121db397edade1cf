# Three guards of date arithmetic were partial

- **Found by:** The developers (models) had listed the gaps; an independent tester (a model), working on the planner, found more
  spellings.
- **Symptom:** `date_trunc` and `date_diff` with a part from a column merged a repeated hour. `'1 month -1 second'` from a column, in
  `date_add`, on the left of `+` or without a cast gave 28 March for 31 March.
- **Cause:** The guards matched literals in the text.
- **Fix:** A part that is no literal chooses the formula for each row, and all parts of a day or longer count dates. `TypedGuards`
  finds every sum of a `TIMESTAMPTZ` and a possibly compound interval in the bound plan, and refuses one that it cannot rewrite.
- **Test:** `GuardRewritesTest.returnsTheRightRow` and `returnsTheRightRowInTimeZone`.
