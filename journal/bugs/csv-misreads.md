# Ordinary CSV files were misread

Found by an independent tester (a model), on formats. Test: `CsvMisreadTest`.

| File | Was read as | Cause | Now |
|---|---|---|---|
| Spark's `0E-8` among decimals | Rounded `DOUBLE` | Only integer digits were counted | `DECIMAL`; `DOUBLE` only if it keeps every digit |
| `"C:\\scans,old"` | One or two backslashes, by part file | Only `\"` raised the question | Refused, unless a cell shows the dialect |
| `ACME,HAM\|RTM,120` without a header | Split at the bar | The comma lost ties | Refused, unless the commas are in numbers; `delimiter=` settles it |
| `192.168.100.101` | An integer | Dots as thousands | Text in a comma-separated file; otherwise refused if all cells have that shape |
