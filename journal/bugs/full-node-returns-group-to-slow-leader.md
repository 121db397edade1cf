# A nearly full node returned its group to the slow leader

**Found by** an independent tester (a model) of [the rule for slow leaders](slow-leader-keeps-group.md).

**Symptom.** One node lacked CPU time, and another had 200 MiB free. The full node replaced the slow leader, and transferred leadership back to it within 0.3 s. There were 7 elections in 70 s, and a PUT took 0.6 to 2.4 s instead of 0.02 s.

**Cause.** Among equal logs the group's first member became the candidate, even without space. A leader with a full or slow disk always transferred leadership to the first other member.

**Fix.** Among equal logs, a member with space becomes the candidate. A transfer skips a member that `LatencyMonitor` finds slow, unless the other is slower still.
Both are needed: a full member with the longer log must still win, and a full leader transfers nothing while the slow member's status is missing.
Always choosing the lower latency was rejected, because noise would then bypass the preferred leader and cause a second transfer.

**Tests.** `SlowDataPortTest.fullLeaderTransfersLeadershipToResponsiveMember` and `LeaderSelectionTest.prefersCandidateWithSpaceOnlyAmongEqualLogs` failed without the fix. `LatencyMonitorTest` covers the choice of the member.

**Result.** In three runs of the tester's script, the healthy node led the group after 5 s and kept it. In two, 18 PUTs took 0.01 to 0.07 s each.
In the third, all 18 got 507 within about 0.1 s. That matches [the rule for full followers](followers-fill-reserve.md), for which a member without a status for 0.7 s is down. In a separate run of 50 s, none of 1,154 PUTs got 507.
