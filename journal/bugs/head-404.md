# A gateway's 404 made repair drop an intact version

Found by an independent tester (a model), testing the leads of earlier tests. The version had a tag, and `gc` deleted its files.

**Cause.** A response to HEAD has no body, so any 404 was taken for absence.

**Fix.** `repair` confirms an absence by a GET, which requires the store's error code.

**Test.** `RestoreTest.versionIsDroppedOnlyIfGetConfirmsAbsence`.

**At every site.** Inputs and all other callers still took that 404 for absence. Both S3 clients now accept it only with `x-amz-request-id` or a placement hint, and otherwise send a GET.
On a store with neither header, a missing object costs two requests. The test is `AwsBehaviorTest.takes404OfHeadForAbsenceOnlyWithEvidenceFromStore`.
