# A cast to text prints the inferred number

**Found by** an independent tester (a model). **Open:** one fix was undone, and the others cost more than they gain.

**Symptom.** `code::VARCHAR` of the CSV cells `8471.3` and `8471.41` gives `8471.30`. The scale depends on the other cells, so a second tester's `MERGE` on that
text stored the key `8471.3` on one night, and a duplicate `8471.30` on the next.

**Options.** This is a trade-off. An earlier argument that no fix is possible assumed one text for a row in every statement, which that `MERGE` disproves.

- Read the column as text. That [was undone](retyped-column-changes-other-uses.md): `CREATE TABLE AS` and `MERGE` computed different keys, and `GROUP BY rate` divided
  `7.5` from `7.50`. An `INSERT` of the bare column into text already divides them.
- Read it twice, as text for the cast and typed for all else. Not tried. Above `GROUP BY rate`, one group would have two texts, and keys that earlier loads stored would no longer match.
- Refuse each cast or concatenation of a column whose numbers have different scales. That stops `'EUR ' || amount` on the first night with `7.5` beside `7.25`.

**Test.** `known-issues/selected_cast_respells_code.py`.
