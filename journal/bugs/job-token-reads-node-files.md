# The job token read every local file of the nodes

**Found by** the developers (models), as a known limit.

**Symptom.** A job published a file from outside the warehouse of a coordinator on `0.0.0.0`.

**Cause.** Without `STAGEWRITE_ALLOWED_LOCATIONS`, nothing was refused.

**Fix.** On another address than loopback, the variable defaults to every bucket (the new entry `s3://`) and a coordinator's warehouse. Child processes get the same value.

**Test.** `DefaultAccessTest`.

**Cost and limits.** Clusters on a shared file system must set the variable. Buckets remain limited only by the nodes' credentials.
