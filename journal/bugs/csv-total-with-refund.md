# A refund hid an unlabelled total

Found by an independent tester (a model), on the fixes of input formats. A last row with the exact sum was published if a negative amount made it smaller than an addend.

The check required a total to exceed every addend. Only a rounded sum must now. An exact sum is data if it merely repeats the largest addend,
as after a charge and its refund. Test: `CsvMisreadTest.refusesRowThatMayBeATotal`.
