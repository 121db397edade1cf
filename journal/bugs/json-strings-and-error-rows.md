# JSON strings became other numbers, and malformed rows escaped the error column

**Found by** an independent tester (a model).

**Symptom.** The string `"12,500"` became 12500, and `"007"` outside the sample became 7. A key in another letter case, or half of a
surrogate pair in a `JSON` column, failed the job despite `error-column`. Lines that end with a carriage return became one error row. A file
that stored its directory's own text was refused.

**Cause.** The converter ignored the kind of the token, and accepted group separators. The surrogate check saw the escaped text. The
comparison with a directory took a plain spelling for a converted one.

**Fix.** Only a declared type reads a number from a string, and never one with an ambiguous comma. The malformed rows are reported by their
reader, and both sides of the comparison are converted.

**Test.** `TextFidelityTest`.
