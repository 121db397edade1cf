# A resend only resumes

**Problem.** After a failover, a client sent its whole submission again. The coordinator could not tell a job that was lost in planning from one
whose table had been dropped, so a resend could publish a job twice, or repeat a restart. Three mechanisms narrowed that: 256 digests in the
lease, a probe in the Python client, and that client's rules for superseded submissions. A test of the remaining case was expected to fail.

**Options.**
- Store the submission's id in the job's state. `drop` deletes the state, so this does not help in the main case.
- Add only a resume-only flag. A client that follows the earlier instructions never sets it, and would have lost the protection of the digests.
- Let `submit` block until the plan is stored. Planning can take 30 minutes, while clients and standbys detect a paused coordinator by a
  timeout of seconds.

**Decision.** A client repeats `submit` until the job is stored, and sets `isResumeOnly` afterwards. The coordinator asks for a resend only if
the job has a state, and otherwise reports an unknown outcome. So an earlier client fails closed, at the cost of an error after a failover
during planning. A `submit` that overlaps a `drop` can still take effect after it.

A restart reads the job's plan id, then renews the lease, and replaces only that plan. A coordinator that pauses after the renewal therefore
cannot replace the plan of its successor.

A large check runs as a job that a thread of the coordinator waits for. A successor used to continue it, although nothing would read or abort
it. A deterministic id would let the successor reuse the work, but would have to cover the check's inputs and the proposed version. The lease
now lists such a job for cleanup instead, and the successor runs the check again.
