# A cast to text prints the inferred number

**Found by** an independent tester (a model). **Open** for text that is only written or is hashed, and for a statement that also computes with the number.

**Symptom.** `code::VARCHAR` of the CSV cells `8471.3` and `8471.41` gives `8471.30`. The scale depends on the other cells, so a second tester's `MERGE` on that
text stored the key `8471.3` on one night, and a duplicate `8471.30` on the next.

**Options.** This is a trade-off. An earlier argument that no fix is possible assumed one text for a row in every statement, which that `MERGE` disproves.

- Read the column as text. That [was undone](retyped-column-changes-other-uses.md): `CREATE TABLE AS` and `MERGE` computed different keys, and `GROUP BY rate` divided
  `7.5` from `7.50`. An `INSERT` of the bare column into text already divides them.
- Read it twice, as text for the cast and typed for all else. Not tried. Above `GROUP BY rate`, one group would have two texts, and keys that earlier loads stored would no longer match.
- Refuse each cast or concatenation of a column whose numbers have different scales. That stops `'EUR ' || amount` on the first night with `7.5` beside `7.25`.

**Fix.** The last option, for a plain cast whose text is stored, returned or tested for equality, if the statement does not use the number. Nothing there says that it is an amount, so the file is ambiguous. The plan lists the column in
`canonicalPaths`, and a worker fails on the first value whose digits would change, inside or outside the sample. No statement that succeeds changes its text, so stored keys still match.
A statement that also stores, sums or groups the number keeps working, as a row hash beside its amounts must. Its text still has the night's scale.

**Too wide at first.** The first version failed on any conversion to text. Another independent tester (a model) showed that this stopped ordinary loads at `12.5` beside `7.25`:
`md5(concat_ws('|', id, amount))`, a cast back to a number, an unused subquery column, and even `amount::DECIMAL(18,2)::VARCHAR`, because DuckDB drops a cast to the inferred type.
The check also added about a quarter to the CPU time of a concatenation. `OriginTracer` now follows the text of a cast to its use, and [sees a dropped cast](list-function-alters-stored-value.md).

In a JSON input with `error-column`, such a value had become an error row. It now fails the job, as in CSV.

**Refused comparisons.** DuckDB does not bind `IN (subquery)`, `coalesce` or `CASE` of a number and text, so `TextRetyper` saw no plan. After that error it binds the statement with
untyped NULLs for the inferred numbers, which shows those that lie beside text, and then with text for them, which shows any conflicting use.

**Test.** `InferredTypeTest.textOfCodeDoesNotDependOnOtherCells`, `computedTextOfAmountHasScaleOfItsType`, `respelledCodeIsNoErrorRow` and `numberBesideTextKeepsItsCharacters`. `known-issues/selected_cast_respells_code.py` shows what remains.

An independent tester (a model) found that the check also failed `code::VARCHAR <> ''` and `nullif(code::VARCHAR, '')::DOUBLE`. A constant without digits equals no spelling of a number,
so such a comparison does not count (`InferredTypeTest.comparisonWithTextWithoutDigitsNeedsNoExactSpelling`).

**Compared concatenations.** `MERGE ... ON t.key = 'x' || code` still inserted a key twice, and `SELECT f.* FROM feed f JOIN tariffs t ON t.code = f.code::VARCHAR` lost a match, because it also
returned the number. Text that is tested for equality is a key, so `OriginTracer` now follows it through `||`, `concat` and `concat_ws`, and returning or grouping the number no longer exempts it.
A key with an amount that is stored in a number column still loads (`mergesOnKeyWithAmountThatIsStoredAsNumber`). The cost is a refusal of such keys when their scales vary, and the check of each value.
Another independent tester (a model) found that this also refused a label that a correlated subquery reads, because its decorrelation is an equality, and a search for duplicates. A concatenation that both operands get from one column is now no key.

**Why the rest stays.** `md5(concat(id, amount))` and `'EUR ' || amount` of `12.5` beside `7.25` have the same statement and the same bytes as the code that is respelled. There are three outcomes:

| Outcome | Effect on such a feed |
|---|---|
| Refuse | It stops. That was built and undone, as described above |
| Print `12.5`, by reading the column twice or by removing the zeros again | Every hash and key that release 0.4.0 stored from `12.50` changes, so the first `MERGE` after the upgrade silently inserts those rows again |
| Print `12.50` | The text changes only on a night whose largest scale differs |

The second outcome causes the duplicate in every such feed to prevent it in a few, and nothing in a table records which spelling its keys have. So the third stays, and a declared type removes the dependence.

Independent testers (models) also saw the text respelled as a key of a map, a group or a partition, in `IN [list]`, under a collation, and in an `IN` whose subquery unites the same concatenation with other keys. Those are open.
