# A job failed although it only cast its nanoseconds

**Found by** an independent tester (a model) of the query guards.

**Symptom.** The error recommended a cast that was already there: in a check, inside `coalesce`, or beside `EXCEPT`, `unnest`, a lambda or
`LATERAL`.

**Cause.** Checks never truncated their inputs, and `TruncatingCasts` counted those operators as uses of the nanoseconds.

**Fix.** `InspectedVersion` truncates as the planner does. The analysis follows values through those operators, and a set operation counts
only if its rows have nanoseconds.

**Test.** `TruncatingCastsTest`.
