# A CSV row of units was published

- **Found by:** a developer (a model), who reproduced a lead.
- **Symptom:** `,kg,EUR` below `item,weight,price` was a row of a query that names those columns, and their integers were text.
- **Cause:** A word among numbers was refused only if they had decimal places, since integers beside words are usually codes.
- **Fix:** `CsvUnitRow` refuses a first data row that has known units above numbers, and otherwise only placeholders or labels such as `Unit`. It is not skipped, because it may be data.
- **Limit:** A row with any other word stays data: `shirt,m` above `shoe,42` has the shape of `name,m` above a length.
- **Test:** `CsvUnitRowTest.refusesRowOfUnits` failed for all six rows without the fix.
