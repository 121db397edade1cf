package dev.stagewrite.jdbc;

import static java.util.Objects.requireNonNull;

import java.io.Reader;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A result, whose getters return a column's exact value or fail. */
final class ResultSetCalls extends Calls<ResultSet> {
  private static final Set<String> FORWARDED_NAMES =
      Set.of(
          "isClosed",
          "wasNull",
          "findColumn",
          "getType",
          "getConcurrency",
          "getFetchDirection",
          "getFetchSize",
          "setFetchSize",
          "getWarnings",
          "clearWarnings");

  /** Each takes a column, and optionally a calendar or a class, and converts to its return type. */
  private static final Set<String> GETTER_NAMES =
      Set.of(
          "getArray",
          "getBoolean",
          "getByte",
          "getShort",
          "getInt",
          "getLong",
          "getFloat",
          "getDouble",
          "getBigDecimal",
          "getString",
          "getNString",
          "getBytes",
          "getBinaryStream",
          "getCharacterStream",
          "getDate",
          "getTime",
          "getTimestamp",
          "getObject");

  private final ResultSet arrow;
  private final Statement statement;
  private final RowTimeout timeout;
  private final ResultMetadataCalls metadata;
  private final List<Optional<TimeType>> timeTypes = new ArrayList<>();
  private long rowCount;
  private boolean hasRow;

  ResultSetCalls(ResultSet arrow, Statement statement, RowTimeout timeout) throws SQLException {
    super(ResultSet.class);
    this.arrow = arrow;
    this.statement = statement;
    this.timeout = timeout;
    metadata = new ResultMetadataCalls(arrow.getMetaData());
    for (int column = 1; column <= arrow.getMetaData().getColumnCount(); column++) {
      timeTypes.add(metadata.findTimeType(column));
    }
  }

  @Override
  @Nullable Object findDelegate(Method method) {
    return FORWARDED_NAMES.contains(method.getName()) ? arrow : null;
  }

  @Override
  @Nullable Object dispatchCall(Method method, @Nullable Object @Nullable [] arguments)
      throws SQLException, ReflectiveOperationException {
    Object option = arguments == null || arguments.length < 2 ? null : arguments[1];
    if (arguments == null
        || !GETTER_NAMES.contains(method.getName())
        || !(option == null || option instanceof Calendar || option instanceof Class)) {
      return super.dispatchCall(method, arguments);
    }
    int column =
        arguments[0] instanceof String label
            ? arrow.findColumn(label)
            : (Integer) requireNonNull(arguments[0]);
    Class<?> type = option instanceof Class<?> requested ? requested : method.getReturnType();
    Object value = readValue(column, type, option instanceof Calendar calendar ? calendar : null);
    // JDBC returns 0 or false for NULL.
    return value == null && type.isPrimitive() ? Array.get(Array.newInstance(type, 1), 0) : value;
  }

  private @Nullable Object readValue(int column, Class<?> type, @Nullable Calendar calendar)
      throws SQLException {
    if (!hasRow || column < 1 || column > timeTypes.size()) {
      throw new SQLException(
          hasRow
              ? "The result has %d columns, and so no column %d".formatted(timeTypes.size(), column)
              : "The result has no current row");
    }
    Object stored = arrow.getObject(column);
    if (stored == null) {
      return null;
    }
    // Arrow's driver widens a single-precision value, which changes its shortest decimal.
    if (stored instanceof Double number
        && arrow.getMetaData().getColumnType(column) == Types.FLOAT) {
      stored = number.floatValue();
    }
    TimeType timeType = timeTypes.get(column - 1).orElse(null);
    try {
      return timeType == null
          ? Conversions.convertValue(
              type == String.class || type == Reader.class ? stored : CopiedArray.copyValue(stored),
              type,
              calendar)
          : Conversions.convertValue(
              timeType.decodeValue(((Number) stored).longValue()),
              type == Object.class ? timeType.javaType : type,
              calendar);
    } catch (SQLException e) {
      throw new SQLException(
          "Cannot read column %s: %s"
              .formatted(arrow.getMetaData().getColumnLabel(column), e.getMessage()),
          "22000",
          e);
    }
  }

  public boolean next() throws SQLException {
    int maximumRowCount = statement.getMaxRows();
    hasRow = false;
    if (maximumRowCount == 0 || rowCount < maximumRowCount) {
      hasRow = timeout.awaitRow(arrow);
    }
    rowCount += hasRow ? 1 : 0;
    return hasRow;
  }

  public void close() throws SQLException {
    arrow.close();
    if (statement.isCloseOnCompletion()) {
      statement.close();
    }
  }

  public int getRow() {
    return hasRow ? Math.toIntExact(rowCount) : 0;
  }

  public ResultSetMetaData getMetaData() {
    return metadata.getProxy();
  }

  public Statement getStatement() {
    return statement;
  }
}
