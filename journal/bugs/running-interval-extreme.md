# A running min or max of intervals was wrong in a divided window

**Found by** an independent tester (a model) of the core.

**Symptom.** Above 20 million rows, `max(duration) OVER (ORDER BY id)` published 1 day in place of 72 hours.

**Cause.** `GlobalWindowRewriter` merged the ranges with `greatest` and `least`, which misorder intervals, after the guards had run.

**Fix.** It uses a comparison. The planner's other calls of these functions have numeric arguments.

**Test.** The interval case of `GlobalWindowTest.givesTheSingleMachineResult`.
