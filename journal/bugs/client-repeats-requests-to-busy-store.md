# The client repeated its requests to a store that was only busy

**Found by** an independent tester (a model).

**Symptom.** At 40 requests a second, one client sent 755 GETs for 300 ranges, and took 21 s.

**Cause.** Every small request timed out after 1.5 s, whatever latency the others had. The endpoint then counted as failed, which sent the load through forwarders.

**Fix.** While its endpoint answers, a request waits for four times the recent latency. A timeout there slows the client as a refusal does, and does not rank the endpoint as failed.
Other repetitions come from a budget. It now sends 300 GETs in 10 s. Waiting 30 s, as large transfers do, was rejected: one dead connection would cost that long on an idle store.

**Cost.** A dead connection to a live node is noticed after 3 s instead of 1.5.

**Tests.** `StallTimerTest.smallRequestWaitsLongerAsLatencyRises`, `RetryBudgetTest`.
