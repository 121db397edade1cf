# What a catalog's answer proves

The probe at open took any refusal as proof that sequence numbers are checked. Sending a valid fence at every open would prove it, but uses up a
version number each time. So a refusal that names the cause counts, and only other catalogs get the valid fence. An empty table still needs an invented
parent id, because Iceberg accepts a used number from a snapshot without one.

Polaris can undo a compaction to apply an outdated request, which breaks rule 21; `model/catalog.pml` finds that with `OMIT_SECOND_REF_REQUIREMENT`.
A fence that moves `main` would add empty versions in every catalog. Polaris's source skips a request with two ref requirements, so a commit states its one twice.

Rollbacks were inferred from manifests, and imported files from up to 1,000 footers. Both guesses had known wrong cases, and were deleted. Refusing every
expired id would fail ordinary retries, so each job's snapshot records its proven ancestors, and only an unproven id is refused.
