# A rewrite copied the damage of another engine's file

**Found by** independent testers (models); it was a known issue.

**Cause.** Without a stored checksum, only page checksums were verified.

**Fix.** `StatisticsVerifier` compares the manifest's row count, and top-level values with the footer's statistics. The optional plan property `rowCount` marks such a file. [A later fix](rewrite-nested-damage.md) covers the other types.

**Impossible.** A changed value within the bounds, without a page checksum, gives a valid file.

**Cost.** Such a file is decoded twice.

**Test.** `InputEvidenceTest`.
