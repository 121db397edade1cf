# Sampling a text input exhausted 2 GB

**Found by** an independent tester (a model).

**Symptom.** Planning died on one line of 150 MB, on six rows of 28 MB, and on 2,000 columns of decimals. A map of maps became a struct of
13,000 fields, for which DuckDB ran out of memory.

**Cause.** Sixteen parts each grew a buffer to 32 MiB. Decimals had over 1,000 shapes for each column and part, and the samples of 64 files
waited to be merged. The limit on fields applied to each object, and not to a column.

**Fix.** A part with a row above 1 MiB is read again alone. Parts are read 16 at a time and merged at once, and only the formats of a
finished file are kept. A plain decimal is kept only if one of its lengths is new. A column with more than 2,000 nested keys stays `JSON`.
An input of long rows is now sampled on one core.

**Test.** `SampleMemoryTest`, and `TextFidelityTest.mapOfMapsStaysJson`.

**The batches.** On 32 cores and 2 GB, the batches that read the six rows of 28 MB still exhausted the heap. A reader whose buffer passes a sixteenth of a core's heap now takes a
`LargeRowPermit`, of which a process has one for each 512 MB. Test: `LargeStringTest.readsLongCsvRowsInConcurrentBatches`.
