# A copied cluster directory ran on the original's data

Found by an independent tester (a model), testing the operator's tools. `drop` in the copy deleted the original's table.

**Cause.** `cluster.json` holds absolute paths, ports and process ids, which nothing compared with the directory.

**Fix.** Every `cluster` command refuses a copied or moved directory. Rewriting the paths was rejected: the copy's `cluster.env`
would still reach the original's ports.

**Test.** `LocalClusterTest.refusesCopiedOrMovedDirectory`.
