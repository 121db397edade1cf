# Duplicates of one endless batch starved another job

**Found by** the cluster simulation (seed 89), after a change of timers shifted its schedule.

**Symptom.** Two attempts of one batch held both slots for over five minutes.

**Cause.** The growing protection of a preempted batch covered all its attempts.

**Fix.** It covers only the attempt that has computed longest.

**Test.** `ClusterSimulationTest.endsEveryJobAndAttemptOnceFaultsStop`, unchanged.
