# A quoted blank failed its assignment to a number

**Found by** an independent tester (a model).

**Cause.** `"007"` makes a CSV column text, in which `"  "` keeps its spaces. Among plain numbers the same cell is NULL.

**Fix.** If a statement only assigns such a column to numbers, the plan marks it `PARSED`, and its blanks are NULL. Making every blank text NULL on assignment was rejected: in a Parquet file or a table it is a value.

**Regression.** Another such tester split a feed with `WHERE depot IS NOT NULL` and `WHERE depot IS NULL`, and the row reached neither table. A test for NULL did not count as a use,
so the blank was NULL only in the statement that assigned it. It now counts, and that statement fails on the blank.

**Test.** `InferredTypeTest.quotedBlankIsNullInNumberAndTextInText` and `quotedBlankIsNotNullForCondition`.
