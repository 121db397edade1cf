# Names in checks

## Problem

A check's names were resolved by precedence. With `--table silver/events --input events=raw`, a check that compared the row counts of `t` and
`events` compared the table with itself, and passed with 10 of 100 rows. A stored check could also change its meaning when the table was
renamed, and three heuristics about former names covered only some of those cases.

## Decision

`CheckScope` lists the meanings of a name and refuses one that has two. A stored check keeps the scope of the job that stored it, in a table
property that is keyed by a digest of its SQL. The property moves with the check through `copy`, a rename and another engine's copy of the
properties. `job_result`, `job_version` and `job_base` exist because a table named `t` or `base` would otherwise have no way out.

| Option | Why not |
|---|---|
| Let inputs come first | The same fault in the other direction: a uniqueness check of the table would read the input |
| Allow only reserved names in stored checks | It refuses every stored check that names its table, including the example of the released manual |
| Key the scope by the check's name | A job that was planned earlier could overwrite the scope of a check that was changed meanwhile |

A check without a scope comes from an earlier release or another engine. The next job records one from every name that the table is known
to have had, and is refused if the check reads one that is also an input.

## An overwrite keeps the partitioning

The sort order and the properties already survived an overwrite, and the partitioning silently did not. It is now inherited by column name. A
result without a partition column is refused, because dropping only that field would also change the layout silently.
