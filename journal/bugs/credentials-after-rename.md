# Vended credentials were not renewed after a rename

- **Found by:** an independent tester (a model), on other testers' leads.
- **Symptom:** A worker failed every job that read the table, with ExpiredToken.
- **Cause:** A prefix kept its first refresher, which loads the old name.
- **Fix:** Each grant replaces the refresher.
- **Test:** `CatalogResponseTest.renewsCredentialsWithLatestRefresher`.
