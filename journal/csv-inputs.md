# CSV inputs

[text-inputs-on-workers.md](text-inputs-on-workers.md) replaces the parser and the attachment described here.

Small inputs such as rate tables come from spreadsheets. They are parsed once, at submit, into a Parquet
attachment of the plan, so that no batch can guess another dialect or type.

DuckDB's sniffer was tried first, and misread small files without an error:

| File | Sniffer |
|---|---|
| `a,b,c` with one row of two fields | One column named `a,b,c` |
| `a,b` with rows of three fields | Skips the header and invents `column0` to `column2` |
| Semicolons below a title, with `null_padding` and `skip = 0` | One column |

So DuckDB's reader runs with a fixed dialect and returns text. The delimiter is the candidate that occurs
in the most of the first 100 lines, and every row is then checked against the header. Types are chosen
from all values, not a sample. Amounts become `DECIMAL`, never `DOUBLE`.

A run over 71 respellings of one rate table found one silent wrong answer: a total row was read as data.
It is now refused when its label and its sum both match. Amounts with spaces for thousands, brackets for
negatives or a units row, and dates with month names, stay `VARCHAR` with their text unchanged, on which
arithmetic fails to bind. Spreadsheet date serials are integers, since nothing in the file says otherwise.

## A headerless file of text

`Rotterdam,Netherlands` was taken for a header, and the row was lost; so was `Rotterdam,12`. Nothing in
such a file tells it from `Port,Country`. But the loss is only silent in a query that names none of its
columns: `SELECT *`, `count(*)`, `ports p(a, b)`, `#1`, `IN (FROM ports)`, and
`port IN (SELECT port FROM ports)`, where `port` binds to the outer query and every row passes.

| Option | Result |
|---|---|
| Refuse every file of text | Breaks the usual lookup table, which has a header |
| Compare the length or letter case of the first row with the others | `Acme` above `IBM` and `SAP` is lost |
| Search the SQL for the header's words | An alias or another input's column gives a false match |
| Bind the query again with renamed columns (chosen) | Exact: it fails or changes if and only if a name is used |

The second binding runs only for a file whose values do not show the header. `SELECT *` stays accepted when the
output table has those columns, so existing nightly jobs continue.

Three further rules were released, and each lost a row in `CsvHeaderTest`, so they were removed:

| The first row was the header if | Counterexample |
|---|---|
| It alone is written like SQL identifiers | `unknown,none` above `Hamburg,Germany`. The guess was that such column names would be noticed |
| Several files start with it | Two daily exports of one sorted list |
| Any word is above a column of numbers | `Rotterdam,N/A` above `Hamburg,15`. Placeholders no longer count |

A headerless file whose only non-numeric value in a column is another word, in its first row, is still read as having a header.
Without that rule, `SELECT *` into a new table would refuse every CSV file.

## Leaving DuckDB's reader

With a fixed dialect it still published 1 of 1,002 rows after an unclosed quote, and it cannot tell `"8471.30"` from `8471.30`.

| Option | Result |
|---|---|
| Keep it, with a sentinel row and a marker in quoted cells | Two workarounds around the library |
| Commons CSV or Jackson | Neither exposes whether a cell was quoted |
| FastCSV (chosen) | Reports quotes and unclosed quotes. Spark's `\"` is translated to `""` first |

Formats are detected for each file, since `1.250` beside another file's `12,5` had become 1250. Only a column that the query reads is
refused as ambiguous, so an `n/a` in an unused column stops no job.

The guess was that explicit options would shrink the code. It grew from 704 to about 1,100 lines: the options, formats for each file,
spreadsheet times, gzip and directory columns outweigh the SQL text that was removed.
