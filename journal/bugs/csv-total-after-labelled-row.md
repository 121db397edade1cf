# A first row with a word like "Total" hid the real total

Found by an independent tester (a model), on the fixes of input formats. With the carrier "Total Express" in the first row, the `Total` row was published, and sums doubled.

`CsvTotalDetector` took the first row for a possible leading total, and left it out of the sum. It now keeps the sums with and without
that row. Test: `CsvMisreadTest.refusesRowThatMayBeATotal`.
