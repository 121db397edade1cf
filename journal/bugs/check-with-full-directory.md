# A check failed when the coordinator's temporary directory was full

**Found by** the developers (models), as a known limit.

**Symptom.** The job was planned and staged, and failed at its commit.

**Cause.** Only planning chose `/dev/shm` in that case.

**Fix.** Checks and local queries make the same choice.

**Test.** `FullDirectoryTest`, which fails with "Cannot create a scratch directory" without the fix. On a real coordinator whose tmpfs was filled after its start, a passing and a failing check gave the right outcomes.
