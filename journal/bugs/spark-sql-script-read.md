# A Spark overwrite from a SQL script lost an append

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** An overwrite replaced a rival's acknowledged append if its rows came from its own table through `spark.sql("BEGIN SELECT ... END")`.

**Cause.** A script collects its queries under the call site `SparkSession.sql`. `IndirectReads` matched only the actions of `Dataset`.

**Fix.** A root execution with that call site and no write is a possible read, as is `SET VAR`. It counts only for local rows without any
other read of the table, and conflicts only with another writer's commit. Cost: independent local rows then need `base-version`.

**Test.** `FallbackSelfReadTest.keepsAnotherThreadsAppendAfterASqlScript`.
