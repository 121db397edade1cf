# Planning took quadratic time in the number of IN lists

- **Found by** an independent tester (a model), retesting queries.
- **Symptom:** 400 `IN` lists and one `IN (SELECT ...)` took 27 s to plan. No release had this.
- **Cause:** `ParserRefusals` parsed one variant of the whole text for each list.
- **Fix:** one variant marks all lists. Parentheses that can hold a query keep their own variant, as do all lists if the shared variant does not parse.
- **Test:** `GuardScopeTest.parsesAllInListsInOneVariant` counts the variants.
