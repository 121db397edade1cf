# Seven defects that docs/engine.md did not list

- **Found by:** An independent tester (a model), working on the engine.
- **Symptom:** `ASOF JOIN LATERAL` matched every earlier row. A constant key of `ROLLUP` made equal literals NULL. Structs that differ
  in case, a running `list` of arrays, a decimal with an exponent, a prefix operator and a nested `WITH` gave wrong values.
- **Cause:** Defects of DuckDB's parser, binder and operators.
- **Fix:** The constant key and the decimal cast are rewritten, and the others refused with an equivalent. Where the parser drops a
  part of the text, `ParserRefusals` parses a variant that keeps it.
- **Test:** `GuardRewritesTest`, `GuardRefusalsTest`.
- **Cost:** A cast of text to `DECIMAL` first searches the text for an exponent.
