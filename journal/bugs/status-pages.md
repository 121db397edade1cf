# The status and job pages stated false outcomes

**Found by** an independent tester (a model) of the pages.

**Symptom.** A job stayed committed, failed or staged after a rollback, an abort, a later commit or a drop. A job's page never loaded on a standby or after a failure in planning, and stopped refreshing at the first end. Partial counts looked complete, and links inherited a token from the page's URL.

**Cause.** The pages showed the coordinator's memory and the stored profile, without the job's state.

**Fix.** Both documents are compared with the states and the table's head, and a standby forwards the profile. Partial row counts name their batches, unknown counts are blank, and links resolve against the origin. A failed batch names the range of its files; which of them has the bad value is still not known. Cost: while the list is open, one read for each ended job and table every 2 s.

**Test.** `StatusPageTest` covers the documents. `CoordinatorServerTest` renders a page in Chromium, but does not assert these texts or the links.
