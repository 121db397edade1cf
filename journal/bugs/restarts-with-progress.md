# Ten restarts of stages stopped a job that made progress

**Found by** the developers (models), as a known limit.

**Symptom.** A long job stopped at its eleventh loss of unreproducible exchange data.

**Cause.** The count was never reset.

**Fix.** It is reset when a restart finds more batches staged than every earlier one. A reset after any staged batch would let a job repeat the same work for ever.

**Test.** `ClusterSimulationTest.limitsOnlyRestartsWithoutProgress`.
