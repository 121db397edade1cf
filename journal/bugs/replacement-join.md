# A replacement asked only one member to admit it

Found by an independent tester (a model) of the tools for operators. After a node was replaced at a new address, restarting
node 1 before node 0 stopped the store.

**Cause.** The replacement asked only the first member, which still had the old address.

**Fix.** It asks every member that has the agreed store id.

**Test.** `ReplacementJoinTest`.
