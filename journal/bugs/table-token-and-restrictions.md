# A catalog table's token and read restrictions were ignored

- **Found by:** a review of the REST specification.
- **Symptom:** Restricted rows were read, and commits used the catalog's token.
- **Cause:** Iceberg's parser drops `read-restrictions`, and nothing read the token.
- **Fix:** A table with restrictions is refused. Commits use the table's token.
- **Test:** `CatalogResponseTest.refusesReadRestrictions`, `commitsWithTokenOfTable`.
