# A fixed-length column in BYTE_STREAM_SPLIT failed a batch

- **Found by:** an independent tester (a model).
- **Symptom:** A valid file of pyarrow stopped the job with exit code 7, and no column was named. It had a decimal, a fixed-size binary or a half float in that encoding.
- **Cause:** DuckDB does not decode it for `FIXED_LEN_BYTE_ARRAY`, and the scan decodes it only for `FLOAT` and `DOUBLE`.
- **Fix:** A query that reads such a column, at any depth and in any file of the input, is refused at submit with exit code 2, the column, the file and the encoding. A decoder in the scan was not tried: it would not cover the files that only DuckDB reads, such as nested ones.
- **Still open:** Submit does not read the footers of an Iceberg input, so there a batch fails with that message and exit code 7 (`known-issues/iceberg_encoding_fails_batch.py`).
- **No wrong values were found:** Integers, dates, timestamps, floats and decimals stored as integers equalled pyarrow's values. So did 24 jobs over 60,011 rows with NULLs, lists, structs, filters, both page versions and three codecs. `PageCopier` copies only `PLAIN` pages.
- **Test:** `ByteStreamSplitTest`, whose two refusals failed without the fix.
