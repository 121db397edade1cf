# A seed lost decimal places and offsets

**Found** by an independent tester (a model).

**Symptom.** `1.50` got one decimal place, so a snapshot rounded a later `1.55`. `10:00+02:00` and `10:00Z` became equal. An integer of 20 digits failed.

**Cause.** The precision of agate ignores trailing zeros, and the other types were constants.

**Fix.** The scale is that of the written numbers. An offset gives `TIMESTAMPTZ`, and a large integer `DECIMAL(38,0)`.

**Cost.** Such columns change their type at the next `dbt seed`.

**Test.** `test_seed_keeps_scale_offset_and_digits`.
