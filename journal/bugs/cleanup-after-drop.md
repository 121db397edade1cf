# A cleanup that outlasted a drop deleted the files of a new job

Found by an independent tester (a model), testing recorded histories. A coordinator was cut off during its cleanup. The table was
dropped, and the same job id committed again.

**Cause.** Cleanup listed after it had read its evidence, and a drop frees job ids.

**Fix.** After each listing with garbage it confirms that the job has the same plan and outcome, and that the head descends from
the examined one. It also aborts only the plan that it found abandoned.

**Test.** `ReplacedTableTest` replaces the table at every request. Without the new read, `model/drop.pml` finds the loss, and `DropSimulationTest` fails in 23 of 60 seeds.

**Cost.** Two GETs for each page with garbage. **Not covered.** A DELETE that is itself delayed across a drop and a restoring
`copy` names files that exist again; S3 has no condition that tells them apart.
