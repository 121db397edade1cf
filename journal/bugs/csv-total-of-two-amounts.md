# An unlabelled total of two long amounts is published

**Found by** a developer, from the [known issue of small totals](csv-first-row-and-small-totals.md). **Status:** tried and failed.

**Symptom.** 1234.56, 789.01 and 2023.57 are three rows. **Cause.** Without a label or an empty key, `CsvTotalDetector` needs three addends, however many digits match.

**Attempt.** d41f014a refused the exact sum of two addends if it had five significant digits, and the smaller addend three, except for the ratio 1:2:3.

**Why it was undone.** An independent tester (a model), retesting the query fixes, found ordinary files that it refused: rounded multiples
(1.60934, 3.21869, 4.82803) and orders (129.99, 129.99, 259.98). The amounts of a column are not independent, so matching digits are no evidence:
any quantities that add up, such as 2, 3 and 5, give an exact sum at one price. A total of two equal amounts has the same bytes as those orders.

**Tests.** `CsvMisreadTest.readsThreeAmountsThatResembleATotal` has those files, and failed with the rule. The rule's own test,
`refusesExactTotalOfTwoLongAmounts`, became the expected failure `known-issues/csv_total_of_two_rows_is_published.py`.
