# A CSV row was taken for a header, and a total for data

Known from [the design of CSV inputs](../csv-inputs.md). `DE,pending` above `FR,12` was lost in a query that names no column, because one word
above numbers counted as proof of a header. A total with another label or a rounded sum was read as data.

One such word now counts only beside a usual column name; otherwise every typed column needs one, and there must be two.
`header=true` no longer vouches for a row below skipped titles. Totals are found by labels in several languages, in any row, with
rounding, and without a label in the last row. `totals=data` overrides that. Tests: `CsvHeaderTest`, `CsvMisreadTest`.

No rule over the cells is exact: `DE,pending,open` above `FR,12,3` has the shape of `lane,low,high`, and is still taken for a header if the
query names no column. The exact rule, always to ask for `header=`, would refuse `SELECT *` of every CSV file into a new table.
An unlabelled total of two rows, or of fewer than three digits, without an empty cell, is likewise data: `1.25`, `2.50`, `3.75`.
