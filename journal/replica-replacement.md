# When a replica may give up its entries

**Problem.** Release 0.4.0 replaced a replica after any two failed opens, if each peer had one log entry. Errors therefore erased intact replicas, and an emptied replica approved
the next erasure ([the bug](bugs/store-errors-erase-replicas.md)).

**Model.** `model/replica.pml` has three replicas with terms, elections, late acknowledgements, two faults (a close, an election or a restart of all three) and one disk fault.
It checks that no committed entry is lost, and that all replicas catch up once the faults end: 5.7 million states. With two damaged logs, it checks safety in 6.3 million.

| Rule | Result |
|---|---|
| Release 0.4.0: both peers have an entry | Loses an entry |
| A failed open may delete the log, as Ratis does | Loses an entry |
| Both peers have passed their recovery gate | Loses an entry with one later disk fault. A peer that has passed its gate can still lag, so the erasure leaves one copy |
| Both have applied the lowest entry that each has reported, as the gate requires | Lost an entry in an earlier form of the model with three faults: a peer whose disk is replaced lowers its report |
| Both have passed their gate and applied what either had at an earlier report | Safe, but a restart of all three with one corrupt log never ends |
| That rule, or proven damage and two open peers | Loses an entry with two damaged logs |
| **That rule, or proven damage and two open peers without an `emptied` mark** | Safe and live |

The model also showed a limit: a log that is damaged while another replica is still being copied stops the group until an operator acts. Even if that other replica has every
entry by then, nothing shows it.

**Choices in the code.**

- Errors lead to a replacement only after about two minutes. Safety does not depend on that, and no error number is examined. The cost is that a replica with an unreadable sector
  is replaced after two minutes instead of three seconds.
- The peers' answers use a new call, `GET_RECOVERY_STATUS`. A new property of the old status would make release 0.4.0 refuse it during an upgrade. A peer without the call approves nothing.
- Every replica now keeps `applied-index`. A replicated one writes it each second without a sync, so writes pay nothing.
- A power loss can leave a hole in the last append, because the sectors of a preallocated file are written in any order. Counting that as damage could stop a group after a power
  loss of all nodes. So an entry with a zero sector counts as torn, unless `applied-index` covers it.
- Ratis has no setting against its deletions, and no hook before them. So the log is hard-linked before each open, and restored unless Ratis has loaded its last entry.
  Always restoring an existing backup was rejected: after a downgrade and a second upgrade, it would undo the writes between them.
