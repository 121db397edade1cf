# compact misjudged the overlap of long sort strings and of UUIDs

**Found by** an independent tester (a model) of the core. No row was wrong.

**Symptom.** A second `compact` of a table that is sorted by URL rewrote all four files again. Overlapping files that are sorted by a UUID were kept.

**Cause.** Manifests truncate bounds to 16 characters and round the upper one up, so `CompactionSelector` took disjoint files for overlapping.
UUIDs have no bounds, and it took such files for disjoint.

**Fix.** For those files `SortBoundsReader` reads the sort column of the first and last row group, or of all if those have a NULL. Files that average
under a tenth of the target size are merged without that read. An unreadable file counts as overlapping, so that the rewrite verifies it.

**Rejected.** Footers have no UUID bounds, and truncate strings at 64 characters. UUID bounds in manifests would make some readers skip rows.

**Cost.** The planner reads two column chunks of each such file, of up to 262,144 values each.

**Not covered.** A file without bounds of another type, as of a floating-point column with a NaN, still counts as disjoint.

**Test.** `SortedCompactionTest`.
