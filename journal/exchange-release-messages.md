# The coordinator tells workers when to delete exchange files

A worker asked the store whether it still needed each stage on its disk: after 1, 2, 3 and at most 20 s. Each check read the job's state and the stage's `released` marker.
All workers use the same two keys, and so the same store groups. A check also reads the worker's own `unreachable` marker, whose keys are spread over all groups.

The schedule has 11 checks in a stage's first minute, and three a minute after 210 s. With 600 workers, that is 220 and 60 requests a second for each stage on the disks, and 1,200 in a stage's
first second (calculated). Half of them go to the key that the commit writes.

| Option | Result |
|---|---|
| A longer interval on larger clusters | Not built. Disks would stay full for minutes. |
| The coordinator announces only releases | Not built. A lost message would keep the files for ever, so workers would still poll. |
| **The coordinator announces that it retains a stage, and later that it releases it** | Chosen. |

A worker does not poll for a retained stage. The retention ends with the job's schedule or with the connection, and the worker then polls as before. So a lost message or a dead coordinator
delays no deletion, and a successor announces its stages again. A retention travels with the next assignment, and a release costs one message for each worker.
No generation is used twice, so a release from a deposed coordinator is right too.

Workers still poll while a job commits, and for a job that has failed and stays open. A worker that evicts or uploads a stage checks it once.
