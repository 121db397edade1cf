# Two kinds of unlabelled total were data

Found by an independent tester (a model), on the fixes of CSV totals. A last row with an empty label was published, and doubled the sum, if
it equalled the largest amount, or if it was the sum of the rows below a labelled first row.

The exemption of a repeated largest amount ignored the empty cell, and the last row was compared only with the sum that includes the first.
The exemption now needs a row without an extra empty cell, and both sums count. Test: `CsvMisreadTest.refusesRowThatMayBeATotal`.
