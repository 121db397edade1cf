# A directory's value was respelled in a text column

**Found by** an independent tester (a model).

**Symptom.** `month=01` beside `month=2` was stored as `1` in a `VARCHAR` column, and `day=2027-1-5` as `2027-01-05`.

**Cause.** `TextRetyper` knew only the stored columns of CSV and JSON files.

**Fix.** A directory column that is assigned to text is read as its paths have it, if its inferred type would respell the value of an opened file. Otherwise nothing
changes. If the statement also compares it or computes with it, it is refused: directories are pruned by the inferred type, so `month <> '1'` on text would lose `01`.
A Parquet input reads its footers a second time in the respelled case. `verify --rerun` reads the text wherever the plan has `VARCHAR`.

**Test.** `AssignmentTest.textColumnGetsCharactersOfDirectory`.
