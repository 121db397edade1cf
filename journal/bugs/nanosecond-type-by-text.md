# The SQL's text chose a column's time unit

Found by an independent tester (a model), on the fixes of input formats. Both symptoms were regressions of
[the nanosecond fix](truncated-nanoseconds.md).

- `created_at AS timestamp`, or any cast of the column, gave a pandas column of whole seconds a nanosecond type. Then `< now()`, `a - b`
  and `epoch_ms` failed.
- The failure for a fraction said "Cast it", but `s.t::TIMESTAMP` and `max(t)::TIMESTAMP` did not help. Beside a file with 9999-12-31, no cast did.

A regular expression searched the SQL for a cast of the column's name. It is removed. The planner now binds the query with the one column in
nanoseconds, and follows that type through the plan (`TruncatingCasts`). If every use ends in an explicit cast to a coarser date or time,
truncating in the scan changes no result, and the plan lists the column in `truncatedColumns`. Any other use leaves the type to the files.

Tests: `NanosecondTest`, with fourteen uses that must not truncate. `WriterMetadataTest.truncatesNanosecondsAndKeepsLateDatesOfOtherFiles`
had lost the fractions in its input, and has them again.

Cost: one more binding for each nanosecond column of a Parquet input. A 0.2.0 worker refuses a plan with `truncatedColumns`.
Reading the values at submit to find fractions was rejected: it reads whole columns on one machine, and no type holds a fraction and the year 9999.
