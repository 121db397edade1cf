# Exact arithmetic

## Problem

DuckDB's `/` and `avg` return DOUBLE. `round(amount * 15 / 100, 2)` was a cent off for 1,492 of 60,000 amounts, and
`coalesce(max(rate), sum(amount))` published 1.00 for a rate of 1.0049. No test noticed, because the tests compared
with DuckDB.

## What to compute

Wrong results of 60,000 rows, with each formula rewritten separately:

| Formula | DuckDB | Decimal quotient | DOUBLE rounded to 15 digits | Fraction |
|---|---|---|---|---|
| `round(a / 30 * days, 2)` | 1,364 | 581 | 0 | 0 |
| `round(a - a / 1.2, 2)` | 7,363 | 0 | 113 | 0 |
| `a / days * days = a` | 5,940 | 35,408 | 0 | 0 |

## How to compute a fraction

- **SQL on numerators and denominators.** A prototype of four operators took 36 ns a row with BIGINT, and 602 with
  HUGEINT. A product of two `DECIMAL(38,18)` values of 100 already overflows HUGEINT, and `BIGNUM * BIGNUM` is a DOUBLE.
  Every sum repeats its denominators, so each needs a `Let`.
- **A Java scalar function that evaluates a whole formula** was chosen. It uses longs, and BigInteger when they would
  overflow, so no intermediate value fails. Each operand appears once. The price is that stage SQL needs Stagewrite's
  engine, and about twice the time of the BIGINT prototype.

Between operators, a fraction is text: its continued fraction, encoded so that text order is numeric order. So hash
joins, ASOF joins, `IN`, `min`, `DISTINCT` and the exchange need no change. A pair of HUGEINTs would neither sort nor
hold every value. A sum is a sum of integer limbs, which the planner splits like any other sum.

With varying divisors no common denominator exists. The first design carried 18 places and rounded the sum to 12,
which loses digits, and still makes `sum * 3` differ from 1 if the sum is 1/3. Terms now carry 30 places, and the
result is the simplest fraction within their error.

## Where to rewrite

- **On the bound plan, matched to the text by location.** Rejected after reading plans. The binder folds `15 / 100` to
  the DOUBLE 0.15, and drops a cast of a quotient to DOUBLE. `a / 3` in `a / 3 % 2` has no location, and nodes from a
  macro have offsets into the macro's text.
- **On the output of `EXPLAIN (SQL)`.** Not built. It has the same folded constants, a `delete` condition must stay an
  expression, and `verify --rerun` would depend on the export that it is meant to check.
- **On the syntax tree, with a name resolver** was chosen. DuckDB still decides each type: the rule describes the
  expression alone, over typed NULLs. A query without a division or average is never resolved. A subquery gains a
  column only for a quotient that is consumed outside it, and stars exclude that column.

A wrong guess: a guard against a copied name being captured by a later alias was unnecessary, because DuckDB refuses
such a query itself. Two forms escaped the first version silently, `WITHIN GROUP` and a comparison of rows.

## Cost

Nanoseconds a row on one thread of a shared, loaded machine, for 2 million rows. Each range is three alternating runs,
after one run to warm up.

| Expression | DuckDB | Exact |
|---|---|---|
| `round(amount * 15 / 100, 2)` | 43 to 44 | 67 to 146 |
| `(amount * 15 / 100)::DECIMAL(18, 2)` | 24 to 26 | 113 to 134 |
| `amount / days > 100` | 8 to 11 | 80 to 90 |
| `amount / days > id % 1000` | 8 to 12 | 178 to 232 |
| `round(avg(amount), 2)` | 3 | 3 |
| `round(sum(amount / 12), 2)` | 4 | 76 to 88 |
| `sum(round(amount / days, 2))::DECIMAL(18, 2)` | 44 to 46 | 303 to 322 |
| `round(q, 2)` of a subquery's `amount / days` | 39 to 44 | 501 to 587 |
| `round(sum(amount / days), 2)` | 5 | 1,036 to 1,080 |

In a second process, the first row took 316, 466 and then 65. Encoding narrow terms without BigInteger took the
subquery's case from between 621 and 857 to the figure above. The last row evaluates its term once for each of two
limbs and once to detect zero divisors, and has the most headroom.

Planning, as the median of 200 runs: the two rules take 0.1 to 0.3 ms for a query that they leave unchanged, with or
without a division, and 6 ms for `round(amount * 15 / 100, 2)`.

Whole jobs over 32 million rows, of which one account has 30%, with 5 slots. Each is one run on a loaded machine.

| Job | 0.3.0 | Exact |
|---|---|---|
| Three sums of rounded lines, with currency conversion and tax | 5.0 s | 61 s |
| A sum with varying divisors and an average, with ROLLUP | 4.9 s | 22 s |
| Each line's share of a window sum with varying divisors | 7.5 s | 159 s |
| A running sum of rounded lines | 11 s | 29 s |

Reusing the previous row's result for equal operands, together with rounding in longs, took the share from about 13 to
8 microseconds a row. Two other formulas measured slower in that run, under varying load, so neither change was kept.

## Quantiles of decimals

DuckDB interpolates in floating point and truncates to the values' scale: the median of 1.00 and 1.01 was 1.00. A cast to
a larger scale is not enough. `quantile_cont(x::DECIMAL(38, 10), 0.3)` gave 1.0089999999 for 1.009, and the median of
`DECIMAL(18,3)` values near 10^14 was wrong in two digits.

- **A sorted `list` and two subscripts** is always exact. It serves scales above 4, for which the bound below fails ordinary values.
  It does not serve windows, where it would copy the list to every row, and the planner cannot divide its hot keys. Two quantiles, `mad` and
  `median` of 12 million `DECIMAL(38,18)` values, of which one group had 30%, took 6.5 s, and 6.2 s in 0.3.0 (one run each, 3 slots, a loaded machine).
- **Two `quantile_disc` calls** give both neighbors only for the fraction 0.5. That is now the median.
- **DuckDB's estimate with a guard digit, and a run-time bound on its error,** was chosen for other fractions. A first bound
  used `max - min`, which would fail ordinary groups of a billion rows. The discrete quantile bounds the gap between the neighbors instead.
  The bound must know which neighbor that is: assuming the nearer one failed the 0.999 quantile of 99,999 amounts with a gap of 1,000.00.

The result type gains decimal places, because no value of the old type is right.

## Longs in place of objects

The jobs above were slow for four reasons: an object and a `BigDecimal` division for each row and operation, the driver's
locked access to each value, BigInteger limbs in sums with varying divisors, and the same `SIMPLIFY` in each row of a window.

A chunk is now two arrays of longs. Each operation checks for each row that its products fit, and only the other rows use
`Fraction`. A sum with varying divisors has three limbs that fit a long, computed by a floating-point estimate that the exact
remainder corrects. Equal consecutive operands reuse their result. Rewriting to SQL on DECIMAL was not built: `amount * days` of
`DECIMAL(18,2)` already has no provable bound in 64 bits, and the HUGEINT prototype above was slower than the old functions.

Nanoseconds a row for 2 million rows, the best of three runs, with the old and the new code at the same time on a loaded machine:

| Query | Floating point | Before | After |
|---|---|---|---|
| `round(amount * 15 / 100, 2)` | 47 | 222 | 44 |
| `(amount * 15 / 100)::DECIMAL(18, 2)` | 26 | 138 | 84 |
| `amount / days > id % 1000` | 13 | 264 | 207 |
| `round(sum(amount / days), 2)` | 7 | 1,584 | 196 |
| `round(q, 2)` of a subquery's `amount / days` | 41 | 536 | 229 |
| Three sums of lines with three nested roundings | 146 | 3,683 | 916 |
| Each line's share of a window sum | 171 | 7,106 | 641 |
| A running sum of rounded lines | 408 | 884 | 654 |

A subquery's column with a known denominator now carries only its numerator, whose text is one term. That alone took the three
sums from 1,004 to 916, which is within the noise. A comparison of two columns still encodes both sides, so that it can be a join key.

## One check for a chunk

Each token filled two arrays, also for a constant, and each row passed a switch and two checks for overflow. `NarrowLoops` now bounds the terms of a chunk once, and then runs a loop without branches
for a product, a quotient or a rounding. Operands and results are copied in bulk. A comparison of two columns is encoded as text only where a join could use it.

Nanoseconds a row for 1 million rows, the best of eight repeats in each of three processes, with the old and the new code at the same time:

| Query | Floating point | Before | After |
|---|---|---|---|
| `round(amount * 15 / 100, 2)` | 44 to 47 | 61 to 62 | 30 to 36 |
| `(amount * 15 / 100)::DECIMAL(18, 2)` | 23 to 29 | 41 to 62 | 51 to 57 |
| `(amount * days / 30 / rate)::DECIMAL(14, 2)` | 30 to 39 | 71 to 77 | 36 to 49 |
| `amount / days > id % 1000` | 10 to 14 | 112 to 142 | 33 to 40 |
| `round(sum(amount / days), 2)` | 6 to 8 | 148 to 181 | 99 to 109 |
| `round(q, 2)` of a subquery's `amount / days` | 41 to 45 | 167 to 223 | 165 to 178 |
| Three sums of lines with three nested roundings | 127 to 141 | 212 to 253 | 114 to 138 |

Two rows did not gain. About half of the first cast is DuckDB's conversion from HUGEINT, and the subquery still passes its quotient as text.
