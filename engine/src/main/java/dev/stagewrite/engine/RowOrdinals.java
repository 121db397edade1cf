package dev.stagewrite.engine;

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

  /**
   * Numbers the rows of one thread where no window can: in an aggregate call or a correlated
   * subquery.
   */
  public static final String SEQUENCE_NUMBER_SQL = "nextval('stagewrite_row_number')";

  static final String CREATE_SEQUENCE_SQL = "CREATE TEMPORARY SEQUENCE stagewrite_row_number";

  private RowOrdinals() {}

  /** Returns the statement that must precede a pass of a batch, if {@code sql} needs one. */
  public static Optional<String> findSetupStatement(String sql, int batchIndex, int passIndex) {
    BigInteger base =
        BigInteger.valueOf(((long) batchIndex << Integer.SIZE) + passIndex).shiftLeft(Long.SIZE);
    return sql.contains(BASE_VARIABLE)
        ? Optional.of("SET VARIABLE " + BASE_VARIABLE + " = " + base)
        : Optional.empty();
  }
}
