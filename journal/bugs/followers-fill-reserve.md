# A leader filled the disks of both followers

Found by an independent tester (a model) of the store. Small writes went on until both followers had no free byte, and reads
and deletes failed.

**Cause.** The leader checked only its own disk.

**Fix.** It refuses ordinary writes with 507 while no responding follower has space. One full follower beside two members
with space still receives entries until its replicas close: refusing those writes would let one disk stop the group.

**Test.** `FullDiskTest.leaderRefusesWritesWhileBothFollowersAreFull`.
