# CSV inputs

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
