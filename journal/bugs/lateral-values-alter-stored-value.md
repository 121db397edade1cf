# `LATERAL (VALUES ...)` rounded a stored value, and respelled a code

**Found by** an independent tester (a model).

**Symptom.** `INSERT INTO t SELECT x FROM feed, LATERAL (VALUES (a), (b)) l(x)` stored 10.25 as 10.3 in a `DECIMAL(9,1)`, and the cell `1.1` as `1.10` in a `VARCHAR`.

**Cause.** `OriginTracer` took every column of a `VALUES` list as computed.

**Fix.** The rows of a list with a stored value are traced like the branches of a `UNION`. Its constants and casts stay computed, so an unpivot of `amount::VARCHAR` still loads.

**Test.** `InferredTypeTest.valueStaysStoredThroughLateralValues`.
