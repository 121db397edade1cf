# The fixes for overload and temporary errors caused seven regressions

**Found by** an independent tester (a model), who compared them with release 0.4.0. No release had them, and no acknowledged write was lost.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One client on a slow link cut another from 359 to 0.2 uploads/s | `TransferWindow` took a slow client for a slow node, and that client also held both trial slots | A free slot goes to the address with the fewest transfers. Eight slots beyond the window serve addresses without any | `TransferWindowTest` |
| A leader whose large packets were dropped kept its group, which committed nothing | The heartbeats beside an append continued although the append never arrived | The kernel ends a Raft connection after 3 s without an acknowledgement, and no heartbeat accompanies a call after a failed one | `BrokenLinkTest` |
| The single copies of a failed disk were never reported as lost. Reads through a node with an unreadable `bodies` directory were refused | Any failure to open that directory counted as a lack of descriptors, and so as overload | The probe opens `/dev/null` | `BodyErrorsTest` |
| 100 stalled small writes blocked a node for 5 minutes | Only bodies above 64 KiB had a stall check | Every request body has one, against its own limit | `StalledUploadTest` |
| An emptied snapshot directory stopped its group after a restart of all nodes | RocksDB reports a missing `CURRENT` as an I/O error | A listing without `CURRENT` or its `MANIFEST` proves damage. So does a file in place of a directory | `SnapshotStorageTest` |
| A replacement node was ready without its bodies | A repair took its peers' read errors for a loss | Only 410 from every peer ends a repair. After errors it is repeated every 2 s | `BodyMaintenanceTest` |

**Options not built.** A window for each client would admit 8 transfers for each of 600 workers. A fixed time limit on the extra heartbeats would start elections on a congested link,
because the sender does not see the progress of the bytes in its socket buffer.

**Cost.** A saturated node with many clients runs up to 18 paced transfers instead of 10. Clients behind one address still share their slots.
The broken leader is replaced after about 4 s (0.4.0: 1 s), and again whenever it takes its group back, at doubling intervals.
A node that lacks a body whose only other copies give I/O errors is unready for two minutes. Without that limit, one bad sector in a last copy
would keep two nodes unready for good, as `nodeIsReadyOnlyWithEveryBodyThatAPeerCanSupply` showed.
