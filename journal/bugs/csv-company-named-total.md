# A carrier named `Total Quality Logistics` refuses an ordinary CSV file

- **Found by:** an independent tester (a model) of the fixes of inputs and outcomes. Release 0.2.0 read these files. It is open; `totals=data` reads them.
- **Symptom:** An invoice of 1 piece is refused as a total, because one row of 1 piece lies between it and the carrier's previous invoice. With that carrier one of four, 840 of 3,000 generated files of 4 to 30 rows were refused, and 379 of 500 with up to 200 rows.
- **Cause:** The word counts as a label anywhere in a cell, and one match with any sum, even of one row and one digit, refuses the file.
- **Tried and undone:** A weak match of a label that may be a name counted only if most rows with that label matched. That refused 29 and 0 of those files. Another tester then had invoices with `Total Net` and `VAT` rows published with their subtotals, which is worse.
- **Tests:** `known-issues/csv_company_named_total_is_refused.py` is expected to fail. `CsvMisreadTest.refusesSubtotalsThatOtherRowsFollow` has that tester's case.
