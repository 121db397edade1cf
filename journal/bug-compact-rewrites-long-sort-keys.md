# compact does not converge on sort strings that share 16 characters

**Found by** an independent tester (a model) of the core. It is open. No row is wrong.

**Symptom.** A second `compact` of a table that is sorted by URL rewrote all four files again.

**Cause.** Manifests truncate bounds to 16 characters and round the upper one up, so `CompactionSelector.findClusters` takes disjoint files for overlapping.

**Rejected, without an attempt.** Taking such files for disjoint would never merge those that do overlap. A fix must read the footers, whose bounds have 64 characters, while it plans.
