# A chain of `SELECT *` CTEs was planned slowly

- **Found by:** an independent tester (a model), before a release.
- **Symptom:** 60 CTEs of 400 columns below a rounded average took 8.8 s as a local query, and 4.1 s in release 0.4.0.
- **Cause:** `NameQualifier` wrote out each star, so every later step parsed and bound 24,000 select items.
- **Fix:** A plain star stays in a top-level CTE that only filters or extends one table. The query takes 5.2 s (single runs with the JVM's start, on 8 shared cores).
  Stars over joins, subqueries and set operations are still written out, because several rules add columns there.
- **Test:** `RewritePipelineTest.keepsTheStarsOfAChainOfCtes`.
