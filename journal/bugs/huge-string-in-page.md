# The scan could exhaust the heap on one huge string

**Found by** a reviewer (a model) of the scan; it was a known issue.

**Cause.** The heap estimate divided a page among its rows, but one string may fill it.

**Fix.** DuckDB's reader takes a file with a string page above a third of the 32 MiB limit.

**Cost.** Such files lose the scan's filters. An exchange still holds each string whole on the heap.

**Test.** `ScanPropertyTest.leavesPageThatMayHoldOneHugeStringToDuckDb` failed, because the scan accepted the file.
