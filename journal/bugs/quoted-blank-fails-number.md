# A quoted blank failed its assignment to a number

**Found by** an independent tester (a model).

**Cause.** `"007"` makes a CSV column text, in which `"  "` keeps its spaces. Among plain numbers the same cell is NULL.

**Fix.** If a statement only assigns such a column to numbers, the plan marks it `PARSED`, and its blanks are NULL. Making every blank text NULL on assignment was rejected: in a Parquet file or a table it is a value.

**Test.** `InferredTypeTest.quotedBlankIsNullInNumberAndTextInText`.
