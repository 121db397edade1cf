# `STAGEWRITE_ALLOWED_LOCATIONS` refused allowed prefixes

**Found by** an independent tester (a model) of the clients.

**Symptom.** With `s3://warehouse/billing` allowed, the input `s3://warehouse/billing/events` exited 2. So did every local directory.

**Cause.** The search for a table above a prefix probes every ancestor. It tolerated credentials that do not cover one, but not the node's own list.

**Fix.** The list's refusal has its own exception, and the search skips those probes. A table whose root is outside the list is not found,
as with credentials that cannot read it.

**Test.** `AllowedLocationsTest`.
