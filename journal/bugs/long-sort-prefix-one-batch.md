# Keys with a long common prefix were sorted by one batch

- **Found by:** an independent tester (a model).
- **Symptom:** With 128 equal bytes in `--sort-by`, or a hot window key of 300 characters, one batch did all the work.
- **Cause:** Sampled bounds were cut to 128 or 256 bytes, so all keys were above every bound.
- **Fix:** A sort's sampled key keeps 128, 512 or 16,384 bytes, the first length that no other key of its batch shares. Fewer long keys are kept, so the sample's size stays
  bounded. A window's bounds have up to 16 KiB, within a limit on their total. Keys with a longer common prefix still go to one batch.
- **Test:** `LongSortKeyTest`.

Sorting 500,000 URLs with 140 equal bytes took 6.6 s, and 5 million took 10.9 s (single runs on a loaded machine, with the JVM's start).
