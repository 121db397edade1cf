# Built-in macros evaluated `random()` twice

**Found by** an independent tester (a model).

**Symptom.** `wavg(100, random())` was not 100. `nullif(floor(random() * 2), 1)` was 1 in a quarter of the rows, and `json_group_array` lost elements that were NULL at random.

**Cause.** DuckDB substitutes a macro's arguments as text, so a repeated parameter is evaluated again.

**Fix.** The rule `macro_arguments` binds the operands of a scalar macro in a `Let`, and gives the JSON aggregates an operand that is never NULL.
No `Let` spans the two sums of `wavg`, and no projection exists above a join, so it collects the pairs with `list` and sums those. That holds each group in
memory, and applies only if the weight is volatile or the value can be NULL at random, which were the wrong cases.

**Test.** The `macro_arguments` cases of `rewrites.txt`. `MacroArgumentGuardTest` compares the rule's names with DuckDB's catalog, so an upgrade cannot add such a macro unseen.
