# `job commit` exits 2 for a published job while its catalog answers 401

**Found by** an independent tester (a model) of the fixes of catalogs and inputs. It is open, and no fix was tried.

**Cause.** Only the coordinator [reports such a refusal as an unknown outcome](bug-published-job-exits-as-invalid.md).

**Test.** `known-issues/job_commit_of_published_job_is_invalid.py` is expected to fail.
