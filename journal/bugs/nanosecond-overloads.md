# Valid SQL over nanoseconds and collated text was refused

**Found by** an independent tester (a model) of the query guards.

**Symptom.** The difference of two `TIMESTAMPTZ_NS` values and `n > now() - INTERVAL 1 DAY` did not bind, although 0.2.0 ran them on truncated
values. `ends_with(lower(s), 'x')` of collated text was refused with the advice to apply `lower`.

**Cause.** DuckDB lacks these overloads. The result of `lower` keeps the collation.

**Fix.** `NanosecondOverloads` rewrites the expression that the binder's error locates: it truncates the operands of a difference or date function, and
compares exactly, by the microseconds below and above. `PlanRefusals` accepts operands that are in the collation's normal form.

**Test.** `OperandTypeGuardsTest` and `RareDefectsTest`, which failed with these errors.

**Cost.** If an input has a nanosecond column: two more bindings, and one for each such expression. `coalesce` or `CASE` of the two types still needs a cast.
