package dev.stagewrite.query.inspect;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import java.math.BigInteger;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/**
 * The count of some rows and the sum of their 64-bit hashes. Unlike XOR, a sum changes when a row
 * is doubled.
 */
public record RowChecksum(long rowCount, long hashSum) {
  static final RowChecksum EMPTY = new RowChecksum(0, 0);

  /**
   * Sums the rows of {@code sql}, converted to {@code columns} by name. A column that it lacks is
   * NULL.
   */
  public static RowChecksum compute(Engine engine, String sql, List<Column> columns) {
    Set<String> names =
        engine.describeQuery("FROM (" + sql + ")").stream()
            .map(column -> column.name().toLowerCase(Locale.ROOT))
            .collect(Collectors.toSet());
    StringJoiner values = new StringJoiner(", ");
    for (Column column : columns) {
      String value =
          "CAST("
              + (names.contains(column.name().toLowerCase(Locale.ROOT))
                  ? Sql.quoteIdentifier(column.name())
                  : "NULL")
              + " AS "
              + column.type()
              + ")";
      // The hash of a nested value alone does not tell NULL from an empty list.
      values.add(!column.type().getChildren().isEmpty() ? value + " IS NULL, " + value : value);
    }
    // hash() adds its last argument by XOR, so the outer call is needed to mix it.
    return engine
        .query(
            "SELECT count(*), coalesce(sum(hash(hash("
                + values
                + "))), 0)::VARCHAR FROM ("
                + sql
                + ")",
            row -> new RowChecksum(row.getLong(1), new BigInteger(row.getString(2)).longValue()))
        .get(0);
  }

  public RowChecksum addRows(RowChecksum other) {
    return new RowChecksum(rowCount + other.rowCount, hashSum + other.hashSum);
  }

  RowChecksum subtractRows(RowChecksum other) {
    return new RowChecksum(rowCount - other.rowCount, hashSum - other.hashSum);
  }

  public String formatHashSum() {
    return HexFormat.of().toHexDigits(hashSum);
  }
}
