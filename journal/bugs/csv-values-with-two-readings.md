# CSV values with two readings got one of them

**Found by** an independent tester (a model).

**Symptom.** `12.000` beside `"1.234,75"` became 12, `27/01/13` became 2013-01-27, the version `2024.1.2` became a date, and `25:00 AM`
became 01:00. One `1.5e-120` or `+10` made a column of numbers text. With `date-order=dmy` and `error-column`, an ISO date in the first row
made the other dates error rows. A declared encoding garbled a file that contradicted it.

**Cause.** Each column's format was detected alone, and the formats lacked a short year first, an exponent of three digits and a range for
hours. The first value narrowed the formats even if the user had declared one.

**Fix.** Decimal commas in one column end the preference for a decimal point in all columns of the file, for the planner and the workers.
The values with two readings are refused with their option. That costs a feed with dates like `13/01/27` the option `date-order=dmy`;
guessing from the field that varies least was rejected, because a file of one day has no such evidence. Applying the comma silently was
rejected too, since a latitude of `53.551` would become 53551.

**Test.** `TextFidelityTest`.
