# Input faults that leave no evidence

These documented caveats stay assumptions.

| Fault | Why it is not detected |
|---|---|
| A listing is staler than its bound, or a writer without markers is still adding files | The listing equals that of a complete prefix with fewer files. Markers of unfinished writes are refused |
| A flipped bit in a page without a checksum still decodes | The file equals a valid one with another value. A value outside the file's bounds would be evidence, but is not checked |
| A page whose rows all fail a filter cannot be decoded | It is not read, and contributes no row. Its checksum is still verified |

An Iceberg struct with none of its current fields in a file was listed as failing. It is read correctly, and `IcebergInputTest` now shows that.
