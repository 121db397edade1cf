# Spark mixed two computations of a nested cached DataFrame

Found by an independent tester (a model), testing the clients. After the loss of an executor, the union of two cached halves of a
cached random split lost and doubled rows.

**Cause.** `CacheGuard` saw only the outermost caches.

**Fix.** It also guards a nested cache that has several scans. Emptying the caches had a fault of its own: Spark's `recacheByPlan`
plans the outer caches before the inner one is registered again, so each computed the random column itself. The connector now
empties inner caches first, and twice, which restores their order.

**Test.** `CacheRecomputationTest.recomputesCachesOfANestedDataFrame`.
