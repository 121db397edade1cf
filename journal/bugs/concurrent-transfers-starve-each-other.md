# Concurrent transfers starved each other

**Found by** an independent tester (a model), in the table of goodput.

**Symptom.** 300 threads uploaded 4 MiB objects over links of 100 Mbit/s. Almost none ended in the first 24 s. Over 400 s, goodput was 7.1 of 10.5 MB/s, and 20 uploads failed for good.

**Cause.** The limits on transfers followed from descriptors and memory, not from speed. A hundred uploads on one link each moved so little that the timeouts of clients and replicas ended them.

**Fix.** `TransferWindow`; [the overload's entry](../store-overload.md#saturated-links-and-disks) has the options. Goodput is 9.9 MB/s from the first minute, without a failure.

**Cost.** An upload from 1 MiB takes one more round trip. The first burst on a new node starts with 8 transfers, and doubles with each round.

**Test.** `TransferWindowTest`, in simulated time.
