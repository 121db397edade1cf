# `FileMetrics.ofParquet` accepted a partition that the footer disproved

- **Found by:** an independent tester (a model) of the clients and connectors, by reading.
- **Symptom:** In a test, a file of day 2 was accepted as day 3. Readers that filter by day would skip it.
- **Cause:** The overload with `partitionValues` did not compare them with the statistics.
- **Fix:** A value is refused if the statistics prove another. Where they prove no single value, as for a bucket or for bounds in two days, it is still trusted, since bounds need not be exact.
- **Test:** `FooterMetricsTest.refusesPartitionValueThatDiffersFromProvenOne`.
