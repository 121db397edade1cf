# A cast to text prints the inferred number

**Found by** an independent tester (a model). **Open:** no fix is possible without refusing ordinary feeds.

**Symptom.** `code::VARCHAR` of the CSV cells `8471.3` and `8471.41` gives `8471.30`. [A fix](retyped-column-changes-other-uses.md) that read the column as text was undone.

**Proof.** Take the cells `7.5` and `7.50`, which are one number. `SELECT rate::VARCHAR, count(*) FROM feed GROUP BY rate` has one group, so it prints
one text for both. One expression must give a row the same text in every statement, or `CREATE TABLE AS` and `MERGE` compute different keys. So the cast is a
function of the number, and cannot return both spellings. Reading the column twice, as text and typed, does not help: the group still has two texts. The undone fix broke each premise in turn.

That leaves a refusal of every cast or concatenation of a column whose numbers have different scales. It would stop `'EUR ' || amount` and hashed keys on the first night with
`7.5` beside `7.25`, where the number's text is what the user means.
