# Checksums of data files

Eight of eight bit flips in a table's own file gave a wrong sum in a job that read it.

Parquet's page checksum covers a page's body, but not its header, which holds the encoding, nor the footer, which holds the bounds and decimal scales. So each
file also has a block before its footer, with a CRC32C of each chunk and of the footer. `DataFileChecksumTest` flips a bit in every byte of a file. Each flip is
refused, except in 12 magic bytes, where the rows stay right.

A checksum in the footer's key-value metadata was rejected without being built. A tool that copies that metadata into a new file would make it look damaged.

Earlier releases stored only a checksum of the whole file. Verifying it in the batch of the first row group is not enough, since pruning can remove that batch.
Each process therefore reads such a file whole, derives the chunks' checksums, and caches them with the footer.

## Cost

`run` wrote a local table of 20 million rows with two random 64-bit columns, and summed one of them. These are wall seconds of three alternating runs on a
busy shared machine, including the JVM's start. They cannot resolve a difference below about 20%, and say nothing about S3, where a whole read costs more.

| | 0.3.0 | With checksums |
|---|---|---|
| Write | 2.17, 1.75, 1.87 | 29.16 (the installation's first start), 1.75, 2.17 |
| Read its own files | 1.25, 1.33, 1.41 | 1.12, 1.33, 1.40 |
| Read files of 0.3.0 | As above | 1.37, 1.37, 1.20 |
