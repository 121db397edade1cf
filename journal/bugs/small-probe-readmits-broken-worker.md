# One worker that dropped its large packets stalled a job

**Found by** an independent tester (a model) of clusters. It is older than adoption; no row was wrong.

**Symptom.** One of three workers lost its packets above 1,400 bytes. Of four runs, two were unfinished at 60 s, and one took 114 s.

**Cause.** After a reader had declared that worker's objects lost, its probe of one byte succeeded. That ended the loss and doubled the timeout, up to 60 s.
The failed read looked the loss up again after starting the probe, so it could start over without reporting one.

**Fix.** The probe repeats the failed request, with up to 64 KiB of each range, and the read that declares a loss returns it.
The tester's scenario then took 9 and 6 s. With two such workers among four, the first job took 19 s, and 42 s before (one run each on a loaded machine, so the gain is not established).

**Test.** `WorkerClientTest.workerThatDeliversOnlySmallResponsesStaysLost` read from the worker again before the fix.

In the run of 114 s, the only batch of a stage [hung in that worker's upload](first-batch-hangs-in-upload.md).
