# Checksums of data files

Eight of eight bit flips in a table's own file gave a wrong sum in a job that read it.

Parquet's page checksum covers a page's body, but not its header, which holds the encoding, nor the footer, which holds the bounds and decimal scales. So each
file also has a block before its footer, with a CRC32C of each chunk and of the footer. `DataFileChecksumTest` flips a bit in every byte of a file. Each flip is
refused, except in 12 magic bytes, where the rows stay right.

A checksum in the footer's key-value metadata was rejected without being built. A tool that copies that metadata into a new file would make it look damaged.

Earlier releases stored only a checksum of the whole file. Verifying it in the batch of the first row group is not enough, since pruning can remove that batch.
Each process therefore reads such a file whole, derives the chunks' checksums, and caches them with the footer.
