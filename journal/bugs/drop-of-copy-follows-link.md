# drop of a copied table deleted the original's data files

Found by an independent tester (a model), testing the operator's tools. `data` was a symbolic link, which `cp -r` had copied as a
link.

**Cause.** `drop` lists through links.

**Fix.** It refuses a copied or moved table that contains a link to a directory.

**Test.** `RestoreTest.dropOfCopyDoesNotFollowSymbolicLink`.
