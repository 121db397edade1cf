# A report above 256 MiB was redelivered without limit

**Found by** an independent tester (a model) of stress.

**Symptom.** A batch of 3,650 partitions and 600 columns disconnected its worker again and again.

**Cause.** The coordinator closes a connection whose message exceeds the limit, and counted no failure. Several smaller reports in one message did the same.

**Fix.** Such a message is split between its reports. A report that is too large alone becomes a data error with a remedy.

**Test.** `MessageEncoderTest`.
