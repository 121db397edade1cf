# Statements and table names

A trial warehouse of 14 tables needed an `--input` for every table, and could not apply a change feed or rename a column.

## Parsing

DuckDB serializes only queries. It serializes `INSERT`, `UPDATE` and `DELETE` inside a CTE, but not `MERGE`, and DDL only as a plan over existing tables. JDBC does not
expose its tokenizer. So a lexer divides statements at top-level keywords, and DuckDB parses each query and expression. A token that no clause uses is refused.
`StatementParserTest` compares the lexer with DuckDB on 3,000 random scripts of quotes, comments and semicolons.

## Names

| Option | Outcome |
|---|---|
| Create schemas and views in the engine | Not built: every rewrite rule, and every worker, looks an input up by one name |
| Replace names in the tree, and print it | Not built: the guards against the parser's defects need the user's text |
| Replace them at the parser's offsets | Tried on sample statements: the tables of `DESCRIBE` and `SUMMARIZE` have no offset |
| Replace a candidate token by a marker, and see whether the tree has it where a table was | Chosen |

Each table becomes an ordinary input, so pinning, repeated ids, `verify --rerun` and checks need nothing new but the table's location in the inventory.
Names are resolved when the job is planned, and its options keep the user's text. Resolving them in the client would have made a resend differ after a view changed.

A view is a subquery, which could take a dropped column from the statement around it. Each view is therefore bound by itself first.

## ALTER is a job

An update of the pointer without a snapshot, as for tags, was the first design. It would have needed its own retry rule and its own catalog request, and an open
overwrite would have silently undone it, because the version stays the same. As an append of no rows it gets job ids, catalogs, rollback and time travel. Its only new rule
is that the table's definition and used ids must be those that it was planned on.

## One request for each statement

A coordinator that runs a whole script must buffer its results, and would run a later `DROP` after the user pressed Ctrl-C. So the client names the statement, and polls it.
The coordinator keeps nothing that a successor needs.

Progress is recorded before and after each write. The record of a `DROP` has the table's UUID, so that a retry cannot drop a later table of that name.
`ScriptRetryTest` fails each write of the record once before it applies, and once after.

A process can pause between its record and its effect, while another completes the script. Two such cases were reproduced, and both runners reported success:

- `DROP TABLE t; CREATE TABLE t AS ...` lost the new table, because the paused drop listed the location again. Checking the UUID once was not enough.
  A drop now reads its marker between each listing and the delete. A delete of the pointer that is itself delayed still needs `repair`.
- `INSERT INTO t ...; DROP TABLE t; CREATE TABLE t ...` inserted twice, because the job's id was dropped with its table. A write before a `DROP TABLE` now stages,
  reads the progress again, and commits by a submission that cannot plan. Other writes keep the fast commit.

## Macros keep the text of their arguments

Printing the arguments' trees lost their quotes, so `f((FROM "B".t))` read `b.t`. Only the body is printed. Parentheses do not hide an expression from DuckDB's binder:
`ORDER BY one()` sorted by the first column. Such an expansion is wrapped in `coalesce`. Wrapping all of them would hide literals and equalities from the rewrite rules.
