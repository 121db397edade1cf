# An error ended a store node's task unnoticed

**Found by** a developer (a model), from reading.

**Symptom.** An `Error` ended a replica's thread or a maintenance task, and the process kept running.

**Cause.** Nothing handled it.

**Fix.** The process exits with code 1. An error in one request still only fails that request.

**Test.** `StoreCommandTest`. Without the handler, the node survives both of its errors. With a preloaded library that fails thread starts during an election, both affected nodes exited.
