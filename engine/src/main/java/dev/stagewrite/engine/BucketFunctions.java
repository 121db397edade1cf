package dev.stagewrite.engine;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.UUID;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.util.BucketUtil;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBScalarFunctionBuilder;

/** Iceberg's bucket transform as SQL functions. */
public final class BucketFunctions {
  private static final String NAME_PREFIX = "stagewrite_hash_";

  private interface Hasher {
    int hashValue(DuckDBReadableVector values, long row);
  }

  private BucketFunctions() {}

  /** Returns the SQL of the bucket of {@code valueSql}, which a column of {@code type} stores. */
  public static String formatBucket(String valueSql, Type type, int bucketCount) {
    String hash =
        switch (type.typeId()) {
          case INTEGER, LONG -> "long(TRY_CAST(" + valueSql + " AS BIGINT))";
          case DATE -> "long(" + valueSql + " - DATE '1970-01-01')";
          case TIME -> "long(epoch_us(" + valueSql + "))";
          case TIMESTAMP, TIMESTAMP_NANO -> "long(" + formatEpochMicros(valueSql) + ")";
          case DECIMAL -> "decimal(TRY_CAST(" + valueSql + " AS " + type + ")::VARCHAR)";
          case STRING -> "string(" + valueSql + "::VARCHAR)";
          case UUID -> "uuid(" + valueSql + "::VARCHAR)";
          case BINARY, FIXED -> "binary(hex(" + valueSql + "))";
          default -> throw new IllegalArgumentException("Type " + type + " has no bucket");
        };
    return "((" + NAME_PREFIX + hash + " & " + Integer.MAX_VALUE + ") % " + bucketCount + ")";
  }

  /**
   * Returns the SQL of the microseconds since the epoch of a date or timestamp of any unit, rounded
   * down as in Iceberg's transforms. DuckDB folds {@code typeof}, but binds every branch.
   */
  public static String formatEpochMicros(String valueSql) {
    return """
        CASE WHEN typeof(%1$s) IN ('TIMESTAMP_NS', 'TIMESTAMPTZ_NS')
          THEN epoch_ns(%1$s) // 1000 - (epoch_ns(%1$s) %% 1000 < 0)::BIGINT
          WHEN typeof(%1$s) = 'TIMESTAMP WITH TIME ZONE' THEN epoch_us(%1$s::TIMESTAMPTZ)
          ELSE epoch_us(%1$s::TIMESTAMP) END"""
        .formatted(valueSql);
  }

  /** Returns whether {@code sql} may call one of the functions. */
  public static boolean isUsedBy(String sql) {
    return sql.contains(NAME_PREFIX);
  }

  /** Defines the functions that {@link #formatBucket} calls. */
  public static void registerFunctions(Engine engine) {
    registerFunction(
        engine,
        "long",
        DuckDBColumnType.BIGINT,
        (values, row) -> BucketUtil.hash(values.getLong(row)));
    registerFunction(
        engine,
        "string",
        DuckDBColumnType.VARCHAR,
        (values, row) -> BucketUtil.hash(values.getString(row)));
    registerFunction(
        engine,
        "decimal",
        DuckDBColumnType.VARCHAR,
        (values, row) -> BucketUtil.hash(new BigDecimal(values.getString(row))));
    registerFunction(
        engine,
        "uuid",
        DuckDBColumnType.VARCHAR,
        (values, row) -> BucketUtil.hash(UUID.fromString(values.getString(row))));
    registerFunction(
        engine,
        "binary",
        DuckDBColumnType.VARCHAR,
        (values, row) ->
            BucketUtil.hash(ByteBuffer.wrap(HexFormat.of().parseHex(values.getString(row)))));
  }

  private static void registerFunction(
      Engine engine, String suffix, DuckDBColumnType parameterType, Hasher hasher) {
    try (DuckDBScalarFunctionBuilder builder = DuckDBFunctions.scalarFunction()) {
      builder
          .withName(NAME_PREFIX + suffix)
          .withParameter(parameterType)
          .withReturnType(DuckDBColumnType.INTEGER)
          .withVectorizedFunction(
              (input, output) -> {
                DuckDBReadableVector values = input.vector(0);
                long rowCount = input.rowCount();
                for (long row = 0; row < rowCount; row++) {
                  if (values.isNull(row)) {
                    output.setNull(row);
                  } else {
                    output.setInt(row, hasher.hashValue(values, row));
                  }
                }
              })
          .register(engine.getConnection());
    } catch (SQLException e) {
      throw Engine.toException(e);
    }
  }
}
