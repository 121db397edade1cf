# A labelled CSV total below one row and its average was published

- **Found by:** a developer (a model), in generated reports. Release 0.2.0 has it too.
- **Cause:** A sum that omits rows such as `Average` counted only with two or more addends, to avoid coincidences.
- **Fix:** One addend suffices if the labelled row's first cell is empty. With a key in that cell, the row is still read as data.
- **Cost:** A file with an empty first column and [a company named Total](csv-company-named-total.md) is refused in one more case.
- **Test:** `CsvMisreadTest.refusesLabelledTotalBelowOneRowAndItsAverage` failed without the fix.
