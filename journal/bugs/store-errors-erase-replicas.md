# Errors made the store erase intact replicas

**Found by** an independent tester (a model).

**Symptom.** Client connections exhausted the descriptors of two nodes in turn, while the third lagged. Three healthy nodes then answered 404 for 70% to 80% of the acknowledged keys.
A lack of direct memory discarded replicas too. After a long overload, replicas stayed closed for up to twice its duration.

**Cause.** Any two failed opens counted as corruption, and a peer with a single entry counted as a copy. The delay between opens doubled up to an hour.

**Fix.** `ReplacementRule` replaces a replica only if both peers are known to hold its entries; [the decision](../replica-replacement.md) has the options and the costs.
It supersedes a first fix that recognized the text of EMFILE. A JVM error ends the node. The delay is at most 5 s, because a failed open no longer leaks a thread and 8 MiB.

**Tests.** `model/replica.pml`, `ReplacementRuleTest`, `ReplacementTest`.
