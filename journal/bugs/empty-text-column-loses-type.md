# A column without values changed a table's type

**Found by** an independent tester (a model).

**Symptom.** On a night without any `due_on`, an overwrite gave `due_on + 30` the type `int`, and a check with `year(due_on)` was refused.

**Cause.** The previous job's types were tried only after the query was refused, and `NULL + 30` binds. Checks never got them.

**Fix.** An overwrite tries the previous job's types first, and the untyped NULL if the query cannot use them. The other modes keep their order, because their
table fixes the types, and their jobs often use one input name for different feeds. The search skips compactions. A check sees the types that its job planned.
An input that only a check reads has no planned types, so that check still needs `type.NAME`.

**Test.** `TableTypesTest`.
