# Concurrent queries ended another client's result

**Found by** an independent tester (a model).

**Symptom.** Six Flight SQL queries that each fit alone ended an open result at row 114,688 of 5,000,000.

**Cause.** Each engine may use half of the process's memory. The process was killed at its limit, and a result that has begun cannot be repeated.

**Fix.** Above 60% of the limit, queries that have sent no row are cancelled, and repeated in processes of their own. Those lose their work so far. Admission by reserved memory was rejected:
an open result holds its reservation as long as its client likes, so one thread with several results would wait for ever. Results that have all begun can still exceed the limit together.

**Test.** `SupervisedProcessTest`.
