# Variants lost their instants, or all fields

Found by an independent tester (a model), on formats. A shredded instant was shifted by the job's time zone, and every field of a
variant from Iceberg 1.9 was NULL.

The local copy of a column is annotated for its target type. The leaves of a variant have none, and were marked as local times. A group
without the `VARIANT` annotation stayed a struct of two blobs. Now the leaves of a variant keep the file's annotations, and a group
is a variant if the table says so. Test: `VariantInputTest`.
