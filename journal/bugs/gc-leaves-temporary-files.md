# gc left the temporary file of a killed local pointer update

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Every `gc` reported it as unknown. Those in `_states/` and `_pointers/` were not even listed.

**Cause.** Only uploads below an ended job's prefix were aborted.

**Fix.** `gc` removes these too. That needs no proof, because `LocalObjectStore` repeats a write whose temporary file has disappeared.
It looks only at the states of the jobs that it collects, so one can remain beside the state of a job without any other object.

**Test.** `GarbageCollectorTest.deletesTemporaryFilesOfKilledPointerAndStateUpdates`.

**Cost.** A local `gc` lists `_pointers/`.
