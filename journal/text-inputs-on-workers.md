# CSV and JSON on the workers

The planner parsed CSV at about 1 MB/s, refused more than 256 MB, and stored every row under the output table. Carrier feeds could not be loaded.
This entry replaces the design of [csv-inputs.md](csv-inputs.md).

## Who parses

DuckDB's readers alone cannot keep the contract. With a fixed schema they round `1.005`, drop offsets and ignore unknown JSON keys. They do not say
whether a cell was quoted, take no byte range, and can return other rows from a damaged gzip file.

| Option | Result, on one thread |
|---|---|
| DuckDB reads text, and SQL patterns check each value | 64 MB/s before any rule for totals. A second pass is still needed for boundaries and line numbers |
| Java checks and respells rows, and the query reads them with `read_csv` | DuckDB's part runs at 230 to 300 MB/s. But it estimates 42 rows for any file, and every batch would parse a broadcast again |
| The same, but DuckDB converts chunks of 32 MB to local Parquet (chosen) | DuckDB's part runs at 160 MB/s. Nothing after the fetch knows about text |
| Java writes Parquet pages itself | Built later for CSV; see [csv-into-pages.md](csv-into-pages.md). It would save most of DuckDB's 30% of the CPU time, and needs an encoder for nested JSON |

So Java still finds the cells, with the automaton that splitting needs anyway, and DuckDB parses their values. FastCSV is gone: it allocates
every cell, and reports no byte offsets. Jackson tokenizes JSON, and nested numbers reach DuckDB as strings, which it casts exactly.

## Dividing a file

| Option | Result |
|---|---|
| Cut at the next line feed, or by the parity of quotes | Wrong with quoted line breaks or literal quotes |
| A first stage maps each range's start states to its end states | Exact, but reads the file twice and adds a kind of stage |
| Run the automaton from all states at the cut, until one run is left (chosen) | Usually a few rows. Without quotes it takes 2 MiB, the limit of a cell |

The previous batch knows the true state, and fails if it does not end exactly at that boundary. So a malformed file can fail, but cannot lose a row.
The first version kept a boundary on which two joining runs agreed. The property test showed that a later cut could then get an earlier boundary.

## Types and dialects

A small sample would have failed files that release 0.3.0 read. So the sample is as large as its limit. That is affordable because inference sees only the
first value of each shape, in which digits are reduced to their count and a few ranges. Every decimal could have got a generous scale instead, but a table's
type would then change on the night that its feed outgrows the sample.

One dialect for the whole input would misread `01/02/2027` in an unsampled file of another country. So the plan holds the dialects that the sample found
beyond a file's head, and a worker derives the others from the pinned head. Neither depends on the batches.

On 2,500 generated files, release 0.3.0 and this reader gave the same types and rows for 2,258, and both refused 240. Two showed a fault of this
reader, which is fixed: it failed on `1.234.567` beside `"12,345"`.

## Totals, units and headers

Sums and vocabularies both missed totals and refused data, with a verdict that changed with each night's numbers. The rules are now those of
docs/text-inputs.md. Their costs are known: a total with an ordinary key is data, `DE,pending` above `FR,12` becomes the header of a `SELECT *`, and a
name such as `Total Quality Logistics` beside an empty cell needs `totals=data`.

A column without values has the NULL type. A new table would make that an `int`, which the next night's comments do not fit, so it becomes a `string`.

## Speed

Copying 4 GB of CSV to a table ran at 39 to 50 MB/s for each core on a busy machine, against a target of 50. Five earlier runs gave 35 to 38, and a sixth
only 20. The profile is flat: 42% is Java, of which finding cells takes 8 points and total words 6; 30% is DuckDB, and 14% the kernel.
Writing the local Parquet without dictionaries gained nothing, and was reverted. Remembering the latest name with a total word, such as that
carrier's, spares a pattern that had a fifth of the Java samples, but its gain in wall time was within the noise.

The later figures below are wall times of `stagewrite run --sql 'FROM s'` without a cluster, including its start, on an AMD EPYC machine with local files.

| Input | Cores | Seconds in three runs | MB/s for each core |
|---|---|---|---|
| One CSV file of 10.5 GB with nine columns | 8 | 19.3, 19.7, 22.0 | 60 to 68 |
| One JSON file of 0.85 GB with eight columns | 4, on a busy machine | 6.3, 6.5, 7.0 | 30 to 33 |
