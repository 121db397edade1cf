# A first row of words above numbers is taken for a header

**Found by** an independent tester (a model). **Open** for a new table, where no fix is possible without refusing ordinary files.

**Symptom.** `FROM feed` creates a table with the columns `dhl` and `pending` from `dhl,pending` above `ups,12`.

**Proof.** The same bytes are also a valid file with a header, whose column `pending` counts parcels. The statement names no column and the table does not exist, so
nothing else is known, and any rule gives both files one outcome. Reading the row as data is wrong for the second file, and taking it for a header is wrong for the first.
Only a refusal is never wrong. But `carrier,amount` above `ups,12` differs only in its words, so the first `FROM feed` of every CSV file with a header would be refused.

Rules that look at the words [were tried](../csv-inputs.md#a-headerless-file-of-text), and each lost a row. Every file without a word above each typed column is already refused.

**An existing table.** The proof does not cover it: a second tester lost the same row in `CREATE OR REPLACE TABLE u AS FROM feed`, where `u` had the columns `carrier` and `amount`.
That is now refused if the result has as many columns as the table, and no cell of the first row names one of them. A real header that renames every column needs `header=true`.
With another number of columns, the table is no evidence about the file, and the row is still taken for a header. Test: `TableTypesTest.refusesFirstRowThatWouldRenameEveryColumn`.

**Other evidence, by reading.** Several files with different first rows are already refused, because all files must have the same columns. A first row whose word recurs below it is
refused too (`CsvColumn.mayHaveValueAsName`). What remains is one first row of unique words, which is what every header is.
