# A running sum of quotients took 13 microseconds a row

- **Found by:** an independent tester (a model).
- **Symptom:** `round(sum(fee / day_count) OVER (... ORDER BY id), 2)` took 15 times the CPU time of the same query in floating point.
- **Cause:** A sum with varying divisors is the simplest fraction within the error of its terms. A running sum has another one in each row, and each
  search is a continued fraction of about 25 terms in `BigInteger`.
- **Fix:** Before a rounding or a comparison of such a sum, `Program` evaluates its operand in doubles with a bound on the error. That decides every row
  that is not beside a tie. Only the others are computed exactly, so no result changes. A search in 128-bit integers was considered and not built: it would still run for each row.
- **Cost:** A sum that a subquery passes on unrounded is still searched for in each row.
- **Test:** `FractionTest.approximationsDecideAsFractionsDo`, and the running sums of `exact_arithmetic.sql`, which have ties. [The benchmark](../constructs.md) has the times.
