# Guards refused correct queries

- **Found by** an independent tester (a model), retesting queries. No release had this.
- **Symptom:** exit code 2 for `ROLLUP (1, c.region)` beside `o.region`, for equal casts of `o.fee` and `c.fee`, for an uncorrelated calendar beside
  any correlated subquery, and for a `LIMIT` in a recursive term with a `UNION` elsewhere.
- **Cause:** expressions were compared without qualifiers, and two refusals looked at the whole query.
- **Fix:** qualifiers must agree where both references have them. The `unnest` refusal needs a plan in which an `unnest` reads a grouped or joined aggregate.
  The `LIMIT` refusal needs a `UNION` below the `LIMIT` or inside a CTE. Both remain broader than the defects.
- **Test:** `GuardScopeTest.keepsCorrectRows`; `refusesDefect` shows that the defects are still refused.
- **Also:** under `WITH RECURSIVE`, a CTE that is a plain `UNION` escaped the `LIMIT` refusal and gave extra rows. It now counts as a union (`refusesDefect`).
