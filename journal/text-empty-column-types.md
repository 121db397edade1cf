# The type of a text column without a value

A column that has no value on one night is an untyped NULL. Most SQL accepts that, but DuckDB cannot choose an overload for `year(d)`, and
gives `d + 30` the type `INTEGER`, which an append to a date column refuses. A nightly job then failed on a valid file.

| Option | Result |
|---|---|
| Try `DATE`, then other types, until the query binds | Not built. It guesses, and a file with only a header has too many combinations |
| Always take the type of the table's column of that name | Not built. A column that was empty on the first night is a `string` there, which would break `coalesce(discount, 0)`. `SELECT year(d)` stores no `d` |
| After a refusal, plan again with the input's types in the previous job, or else the table's | Chosen |

The chosen option changes no query that was accepted before, and reads the previous plan only after a refusal. The new plan records the
inherited type, so several empty nights in a row work. The workers still refuse any value in such a column, so the type never converts one.
