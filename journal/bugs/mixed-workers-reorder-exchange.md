# Workers of 0.1.0 beside newer ones change the row order

- **Found by:** an independent tester (a model) of the operator's tools. It is open, and no fix was tried.
- **Symptom:** During a rolling upgrade from 0.1.0, 35 of 42 jobs with `last`, `list` or `string_agg` published another order. From 0.2.0, all 157 were right.
- **Cause:** The releases write exchange files with different Parquet schemas, and a consumer of 0.1.0 reads the files of one schema together. Consumers of this release are right. A producer does not know its consumers' release, so it would have to refuse every job of 0.1.0, or reproduce that release's encoder.
- **Remedy:** The changelog has an upgrade step, and says how to find such tables.
- **Test:** `known-issues/mixed_workers_reorder_exchange.py` is expected to fail.
