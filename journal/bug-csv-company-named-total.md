# A carrier named `Total Quality Logistics` refuses an ordinary CSV file

- **Found by:** an independent tester (a model) of the fixes of inputs and outcomes. Release 0.2.0 read these files.
- **Symptom:** An invoice of 1 piece was refused as a total, because one row of 1 piece lay between it and the carrier's previous invoice.
- **Cause:** The word counted as a label anywhere in a cell, and one match with any sum, even of one row and one digit, refused the file.
- **Fix:** A label that a capitalized word follows may be a name. Three digits from several rows still refuse the file. Weaker matches do so if they have an extra empty cell, or outnumber that label's rows that contradict a sum. A column of row numbers does not count, nor does a single addend whose row differs in two other cells with digits.
- **Test:** `CsvCompanyNameTest.readsCompanyWhoseAmountMatchesSum` failed without the fix.
- **Tried and failed:** Counting every row that is no sum as a contradiction. It published 203 more of 10,000 reports.
- **Still refused:** A file in which most of the carrier's rows happen to be sums (`known-issues/csv_company_named_total_is_refused.py`).

| Generated files, checked in process | Count | Refused before | Refused after |
|---|---|---|---|
| Invoices, 4 to 30 rows, with that carrier one of four | 3,000 | 840 | 29 |
| The same, 31 to 200 rows | 500 | 379 | 0 |
| Reports with subtotals or a total | 10,000 | 9,761 | 9,760 |
| Reports in which one subtotal is not its group's sum | 10,000 | 6,933 | 6,842 |

**Cost.** The one report that is now read has a single numbered row, and a total that differs from it in another column. Of the other 91, 90 had been refused by coincidence: 72 for a carrier's row and 18 for the row numbers 1 + 2 = 3.
