# Timestamps without a logical type lost their zone

Known from [the design review](../design-review.md), which kept DuckDB's reading. The Parquet format defines `TIMESTAMP_MILLIS` and `TIMESTAMP_MICROS`
as instants, so local dates were wrong outside UTC. They are now `TIMESTAMPTZ`, unless Arrow's or pandas' metadata states local times.
`WriterMetadataTest` pinned the old reading, and now pins this one. Cost: such a column changes its type.
