# A rewrite checked few columns of another engine's file, and slowly

**Found by** independent testers (models) of the input fixes.

**Symptom.** A damaged nested, floating-point or byte-array decimal value got a valid checksum although it lay outside the file's bounds.
Compacting 200 pyiceberg files took 23.0 s of CPU, against 4.9 s in 0.2.0.

**Cause.** `StatisticsVerifier` omitted those types, and started an engine for each file and a query for each column.

**Fix.** One query on a pooled engine checks the fields at every depth, in 8.2 s. Bounds are not trusted in a field with a NaN, nor for
byte-array decimals of other writers than parquet-java and Arrow 4 or later.

**Impossible.** Write the amounts 1, 4, 9 and the amounts 1, 5, 9 plainly, without page checksums. The two files have the same footer and manifest
entry, and differ in one bit. The first with that bit flipped is the second, which must be accepted. The same holds for an input.

**Test.** `InputEvidenceTest.verifiesNestedFloatingPointAndByteArrayDecimalValues` raised no error for any of its seven fields without the fix.
