# A CSV row of statuses was lost, and small totals were data

**Found by** independent testers (models); it was a known issue.

**Cause.** Any words above two typed columns proved a header. Only an empty cell marked a small total, any later row cancelled it, and only the largest addend could be repeated.

**Fix.** Status words and a cell that recurs in its column make the first row ambiguous. Keys such as `All` and `-` count as empty, rows such as `Average` are passed over, and any of the last 1,000 amounts may be repeated.

**Impossible.** Each pair has the same bytes, name and query, so no reader can tell its files apart:

| Bytes | One meaning | The other |
|---|---|---|
| `DE,early,late` and `FR,12,3` | Counts of early and late shipments from `DE`, by destination | Two countries, one with words in place of its counts |
| `item,amount`, `a,1`, `b,2`, `c,3` | Three prices, which add up to 6 | Two prices and their total, which add up to 3 |

Refusing both would refuse every header that the query does not name, and every list that ends 1, 2, 3. The first meaning is read; `header=false` states the other.
This shows that the files are ambiguous. Where refusal begins, at three addends and three digits, is a choice. By enumeration, the last
of three integers from 1 to 10 is the sum of the others in 4.5% of all lists, and the last of four in 1.2%. From 1 to 99, it is 0.50% and 0.16%.
Refusing two long addends [was tried and undone](csv-total-of-two-amounts.md).

**Tests.** `CsvHeaderTest`, `CsvMisreadTest`.
