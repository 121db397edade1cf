# CSV rows were lost or added

**Found by** an independent tester (a model).

**Symptom.** Two ditto marks in a TSV file joined 500 rows into one cell. A header after a byte order mark became a row. Rows of `""` in a
single column vanished. Spaces inside quotes were removed. A file without a header lost its first row under `FROM feed`, and when only a
check read it.

**Cause.** Quotes always quoted, the mark was removed only at offset 0, the header was compared byte for byte, every empty record was
skipped, and cells were trimmed twice. A word above one typed column counted as a header whatever the other cells were, and checks did not
ask for evidence.

**Fix.** A quoted cell whose lines would all be whole rows is refused until `escape` is given; `escape=none` turns quoting off. Marks are
removed at every record, and a repeated header is found in any case and order. Text keeps its quoted spaces. A first row is no header if one
of its cells occurs in its column, or is a code of that column's form. One case cannot be decided: `dhl,pending` above `ups,12` has the form
of `carrier,amount`, and is still taken as the names of a new table's columns. Refusing it would refuse the first load of most feeds.

**Test.** `TextFidelityTest` and `CsvHeaderTest`.
