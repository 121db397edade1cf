# least() billed 30 hours as 48

- **Found by:** An independent tester (a model), working on the engine.
- **Symptom:** `least(ended_at - started_at, INTERVAL 48 HOUR)` returned 48 hours for `1 day 06:00:00`, and `verify --rerun` agreed.
- **Cause:** DuckDB compares the months, then the days, then the time. Guards did not know types.
- **Fix:** `TypedGuards` finds such calls in the bound plan, by their location in the text, and makes them `list_min` or `list_max`;
  also for `TIMETZ`. The binder evaluates constant arguments, so those are bound on their own. A call that remains after rewriting is
  refused, as are the rarer functions with this fault (`PlanRefusals`).
- **Test:** `GuardRewritesTest`, `GuardRefusalsTest`.
- **Cost:** Every query is bound once more, or twice if a guard changed it.
