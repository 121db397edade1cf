# A group on slow disks gave up its leader, and elected no other

**Found by** the first run of `store-overload-table`.

**Symptom.** With syncs of 500 ms on all three nodes and 96 writers, leaders stepped down every few seconds. One group then held 160 elections in four minutes, and served nothing.

**Cause.** A leader counted as slow whenever both followers had an entry that it lacked, which equally slow disks cause half of the time. In the election, two members became candidates,
because neither hears of the other until its vote is synced. A candidate that one member had rejected waited 300 ms for the third, whose sync takes 500.

**Fix.** `SyncComparison` calls a leader slow only if it needs four times as long as its followers. The rejected candidate also waits for three times its own last sync.
Six pauses of a node under that load then caused 9 elections instead of 22, and no transfer instead of 3. Fast disks behave as before.

**Test.** `SlowDiskTest`.
