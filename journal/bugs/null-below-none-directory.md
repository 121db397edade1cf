# NULLs below `k=None` were refused

**Found by** an independent tester (a model) of the later input fixes.

**Cause.** The comparison of a Parquet column with its directory lacked the exemptions that CSV has for Python's texts of a missing value.

**Fix.** Both formats use one list, which also has `NaT` and `<NA>`. Any other value still contradicts such a directory.

**Test.** `DirectoryValueTest.readsNullBelowADirectoryWithAPythonNullText` failed with "has other values".
