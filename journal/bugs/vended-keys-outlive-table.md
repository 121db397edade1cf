# Expired vended credentials stayed in use at a location that their table had left

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** After a drop or `SET LOCATION`, every job at the former location failed with HTTP 403 until the nodes restarted.

**Cause.** `CredentialRoutes` kept using a grant that its refresher did not renew.

**Fix.** Such a grant is disabled at its expiry time, and the process's own credentials apply. After a failure with those, the next request asks the
catalog again, because the table may have returned. Removing the route at the first refresh was rejected: a running job whose input was renamed
would lose credentials that still work. A grant for another endpoint stays, since a job of a renamed table would write its other files to the wrong store.

**Cost.** A job whose table stays renamed beyond the expiry, on nodes without access of their own, gets HTTP 403 in place of a retryable `ExpiredToken`.

**Open.** Grants without an expiry time or with another endpoint stay until a restart: `known-issues/vended_keys_without_expiry_outlive_table.py`.

**Test.** `CredentialExpiryTest.usesOwnKeyAtFormerLocation` and `loadsTableAgainAfterRefusalOfOwnKey` failed without the fix.
