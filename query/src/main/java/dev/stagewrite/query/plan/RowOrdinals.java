package dev.stagewrite.query.plan;

import java.math.BigInteger;
import java.util.Optional;

/**
 * Numbers the rows of a query stage in order, without coordination between its batches. An ordinal
 * is a HUGEINT of the batch index, the pass index and the row's number in that pass.
 */
public final class RowOrdinals {
  private static final String BASE_VARIABLE = "stagewrite_ordinal_base";

  /** The ordinal of the current row, as an item of a select list. */
  public static final String ORDINAL_SQL =
      "CAST(getvariable('" + BASE_VARIABLE + "') AS HUGEINT) + row_number() OVER ()";

  private RowOrdinals() {}

  /** Returns the statement that must precede a pass of a batch, if {@code stage} needs one. */
  public static Optional<String> findSetupStatement(
      StagePlan stage, int batchIndex, int passIndex) {
    BigInteger base =
        BigInteger.valueOf(((long) batchIndex << Integer.SIZE) + passIndex).shiftLeft(Long.SIZE);
    return stage.sql().contains(BASE_VARIABLE)
        ? Optional.of("SET VARIABLE " + BASE_VARIABLE + " = " + base)
        : Optional.empty();
  }
}
