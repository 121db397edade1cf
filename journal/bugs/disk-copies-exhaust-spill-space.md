# Disk copies of stored exchange objects took the spill space

- **Found by:** an independent tester (a model), retesting the cluster's fixes. [An earlier fix](large-stored-objects-flood-store.md) caused it.
- **Symptom:** With `--exchange replicated` and 450 MiB of scratch space, a window over 400 MB failed. Release 0.2.0 finishes it.
- **Cause:** `DiskObjectCache` copied objects until a tenth of the disk was free.
- **Fix:** A process's copies for a stage take at most a sixteenth of the free space. The job finished with a peak of 241 MiB.
- **Test:** `DiskObjectCacheTest` failed with all free space as the bound.
- **Cost:** With less than about 17 GiB free, a worker returns to single ranges earlier.
- **Open:** With `--exchange workers`, the producers' cached copies fail the same job, as in 0.2.0 (`known-issues/cached_copies_exhaust_spill_space.py`). Evicting them was not tried.
