# A numeric NULL marker hid a total

Found by an independent tester (a model), on the fixes of input formats. With `null=-999`, the `Total` row was published.

The check parsed the raw cells, and so added the marker. It now reads cells as the load does. Test: `CsvMisreadTest.excludesNumericNullTextFromTotal`.
