# A condition read a column as NULL

- **Found by:** an independent tester (a model), on corrections and catalog tables.
- **Symptom:** `delete --where "coalesce(name.trim(), '') = ''"` emptied the table.
- **Cause:** The columns came from the syntax tree, in which `name.trim()` is a function with a schema. Other columns were NULL, and a file
  whose rows all match is dropped unread.
- **Fix:** The columns come from the bound plan, and the condition must bind a second time with those columns alone. Positions (`#2`) and
  the whole row `t` are refused, because both meant different things in different stages.
- **Test:** `CorrectionSafetyTest.conditionReadsColumnOfDotCall`, `refusesConditionThatNamesNoColumn`.
