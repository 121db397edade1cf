# An aggregate of a JSON lookup fails inside a lambda

- **Found by:** the project, while it tested [the lambdas' JSON lookups](lambda-guard-hides-keys-and-aliases.md).
- **Symptom:** `[max(j ->> 'a') || x FOR x IN tags]` fails with an internal error of DuckDB. Nothing is written.
- **Cause:** not examined. **Not fixed.** Computing the aggregate in a subquery works.
- **Test:** `known-issues/aggregate_in_lambda_fails.py`, an expected failure.
