# An unlabelled total of two long amounts was published

**Found by** a developer, from the [known issue of small totals](bug-csv-first-row-and-small-totals.md).

**Symptom.** 1234.56, 789.01 and 2023.57 were three rows. **Cause.** Without a label, `CsvTotalDetector` needed three addends, however many digits matched.

**Fix.** The exact sum of two addends is refused as ambiguous if it has five significant digits, and the smaller addend three. Price lists stay readable:
multiples such as 199.99, 399.98, 599.97 are exempt, and so is a rounded sum such as 49.99, 99.99, 149.99. Those totals, and shorter ones, are still data.

**Tests.** `CsvMisreadTest.refusesExactTotalOfTwoLongAmounts`, which got no refusal without the fix, and `readsThreeAmountsThatResembleATotal`.
