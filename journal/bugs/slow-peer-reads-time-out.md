# Slow reads between nodes never ended, or were reported as lost

**Found by** an independent tester (a model).

**Symptom.** A node that had missed 192 MiB received 422 MiB over 40 Mbit/s in 90 s, and had 8 of 24 bodies. A read of an intact single copy through another node got
410 `ObjectLost` while the holder's link was busy.

**Cause.** Three timers measured a segment's total time: the hedge (500 ms), the holder's loss (5 s) and the call (10 s). A failed segment restarted its body.

**Fix.** All three measure the time since the last byte. A hedge asks one further replica, not all. A silent holder also gets a read of one byte, since a busy link can starve one
connection. A repair repeats a failed segment in place. The same repair now receives 203 MiB. Fewer concurrent copies were not needed.

**Cost.** A replica that stops in the middle of a segment is left after 3 s instead of 0.5.

**Tests.** `HedgedCallerTest` and `HolderMonitorTest`, in simulated time.
