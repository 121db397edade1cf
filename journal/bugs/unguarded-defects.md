# The listed defects without a guard published wrong rows

- **Found by:** The developers (models) had listed them in docs/engine.md; an independent tester (a model) showed them in jobs.
- **Symptom:** Eleven constructs, such as `count(t.*)` above an outer join and `USING SAMPLE n ROWS`, committed wrong rows with exit
  code 0.
- **Cause:** Each is a defect of DuckDB 2.0.1, and was only documented.
- **Fix:** Each named construct is rewritten (`FunctionGuards`, `TableGuards`, `QueryGuards`), or refused with an equivalent
  (`PlanRefusals`, `ParserRefusals`, `GroupingGuards`); docs/engine.md has both tables. Two entries remain: the unnamed rare cases,
  which have no example to guard, and equal intervals in a correlated subquery, whose refusal would also hit ordinary lookups by a
  duration.
- **Test:** `GuardRewritesTest`, `GuardRefusalsTest`; `EngineGuardsTest` for the sample, whose bias showed only on one thread.
- **Cost:** A sample with `REPEATABLE` selects other rows than before.

**Later.** The two remaining entries have [their own fix](remaining-engine-defects.md).
