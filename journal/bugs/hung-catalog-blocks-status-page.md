# A hung catalog blocked the status page and the metrics

- **Found by:** an independent tester (a model) of the clients and connectors. Release 0.2.0 did not have it; reading the outcomes of ended jobs from their tables caused it.
- **Symptom:** After one job on a catalog that then hung, `/status.json` did not answer, and five open pages delayed `/_admin/metrics` by 23 s.
- **Cause:** Each request loaded the table on a thread of the pool that also serves the metrics.
- **Fix:** `StatusRefresher` waits 5 s, keeps the known outcomes of the tables that have not answered, and skips a table while its read is overdue. At first it fell back to the outcome at the job's end, so a rolled-back job read as committed again, as another tester found.
- **Test:** `UnknownOutcomeTest.statusHasKnownOutcomeWhileCatalogHangs` timed out without the fix.
