# A CSV row of statuses was lost, and small totals were data

**Found by** independent testers (models); it was a known issue.

**Cause.** Any words above two typed columns proved a header. Only an empty cell marked a small total, any later row cancelled it, and only the largest addend could be repeated.

**Fix.** Status words and a cell that recurs in its column make the first row ambiguous. Keys such as `All` and `-` count as empty, rows such as `Average` are passed over, and any of the last 1,000 amounts may be repeated.

**Impossible.** `DE,later,soon` above `FR,12,3` is byte for byte a file with those column names. `a,1.25`, `b,2.50`, `c,3.75` is both a price list and two rows with a total. Both are read as the ordinary file.

**Tests.** `CsvHeaderTest`, `CsvMisreadTest`.
