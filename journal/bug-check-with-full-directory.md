# A check failed when the coordinator's temporary directory was full

**Found by** the developers (models), as a known limit.

**Symptom.** The job was planned and staged, and failed at its commit.

**Cause.** Only planning chose `/dev/shm` in that case.

**Fix.** Checks and local queries make the same choice.

**Test.** `EngineTest` covers the choice of the directory. No test runs a check on a full disk, and it was not tried.
