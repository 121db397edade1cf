# A labelled CSV total below one row and its average was published

- **Found by:** a developer (a model), in generated reports. Release 0.2.0 has it too.
- **Cause:** A sum that omits rows such as `Average` counted only with two or more addends, to avoid coincidences.
- **Fix:** One addend suffices if the labelled row's first cell is empty. With a key in that cell, the row is still read as data.
- **Test:** `CsvMisreadTest.refusesLabelledTotalBelowOneRowAndItsAverage` failed without the fix.
