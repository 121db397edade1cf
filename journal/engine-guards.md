# Guards against DuckDB's wrong results

DuckDB 2.0.0 lost a `LIKE` filter over a `CASE`, and 75 of 775 rows of an anti-join. Our oracle was one DuckDB, so no test saw it.
2.0.1 fixed six of ten known cases, and hashes 26 types as 2.0.0 does.

## Finding the others

Reading commit subjects did not scale: 8,344 commits follow 2.0.1, and many fix code that 2.0.1 never had. So a throwaway runner
executed the 1,696 SQL test files that changed since, outside storage and catalog tests, on 2.0.1. For each query with other rows it
turned the optimizers off one at a time. About 215 files differed; most of those test new features or need something that the runner
lacked. That left nine more guards, and the rarer defects in docs/engine.md. The worst was in no earlier list:
`WHERE ts::DATE = DATE '2021-11-07'` in New York returned 58,496 of 60,000 rows.

## Options

| Option | Result |
|---|---|
| `debug_asof_iejoin` for outer ASOF joins | Fails on integer keys ("Infinity requires numeric type"). Replaced by a rewrite |
| `nested_loop_join_threshold` for range semi-joins | Would make every range join quadratic. The rewrite affects only the faulty shape |
| Turning off `filter_pushdown` for the date cast and inner structs | Not tried: every scan would lose its filters |
| Rewriting the unbound syntax tree (chosen) | Needs no planner, so `verify --rerun` can use it. Each rewrite must be right for every type |

Printing a tree can change it. Of 9,971 queries of DuckDB's tests that were parsed and printed, seven failed and one returned other
rows: `(q LIMIT 2) OFFSET 1`. So SQL that no guard changes is never printed, and that form is refused when one does.
