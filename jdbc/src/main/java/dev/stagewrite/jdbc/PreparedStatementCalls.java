package dev.stagewrite.jdbc;

import java.lang.reflect.Method;
import java.sql.Date;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Time;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A statement whose parameters are sent as literals of their own types, so none is converted. */
final class PreparedStatementCalls extends StatementCalls {
  /** With an index and a value, each is {@link #setObject(int, Object)}. */
  private static final Set<String> SETTER_NAMES =
      Set.of(
          "setBoolean",
          "setByte",
          "setShort",
          "setInt",
          "setLong",
          "setFloat",
          "setDouble",
          "setBigDecimal",
          "setString",
          "setNString",
          "setBytes",
          "setDate",
          "setTime",
          "setTimestamp");

  private static final Set<Integer> TIME_TYPES =
      Set.of(Types.DATE, Types.TIME, Types.TIMESTAMP, Types.TIMESTAMP_WITH_TIMEZONE);

  private final String sql;
  private final TreeMap<Integer, String> literals = new TreeMap<>();
  private final List<List<String>> batch = new ArrayList<>();
  private @Nullable PreparedStatement description;

  PreparedStatementCalls(ConnectionCalls connection, String sql) {
    super(connection, PreparedStatement.class);
    this.sql = sql;
  }

  @Override
  @Nullable Object dispatchCall(Method method, @Nullable Object @Nullable [] arguments)
      throws SQLException, ReflectiveOperationException {
    if (arguments != null && arguments.length == 2 && SETTER_NAMES.contains(method.getName())) {
      setObject((Integer) Objects.requireNonNull(arguments[0]), arguments[1]);
      return null;
    }
    return super.dispatchCall(method, arguments);
  }

  public void setObject(int index, @Nullable Object value) throws SQLException {
    bindValue(index, value, null);
  }

  public void setObject(int index, @Nullable Object value, int type) throws SQLException {
    bindValue(index, value, null);
    literals.put(index, Literals.castLiteral(Objects.requireNonNull(literals.get(index)), type));
  }

  public void setNull(int index, int type) throws SQLException {
    setObject(index, null);
  }

  public void setNull(int index, int type, String typeName) throws SQLException {
    setObject(index, null);
  }

  public void setDate(int index, @Nullable Date value, @Nullable Calendar calendar)
      throws SQLException {
    bindValue(index, value, calendar);
  }

  public void setTime(int index, @Nullable Time value, @Nullable Calendar calendar)
      throws SQLException {
    bindValue(index, value, calendar);
  }

  public void setTimestamp(int index, @Nullable Timestamp value, @Nullable Calendar calendar)
      throws SQLException {
    bindValue(index, value, calendar);
  }

  private void bindValue(int index, @Nullable Object value, @Nullable Calendar calendar)
      throws SQLException {
    if (index < 1) {
      throw new SQLException("Parameters start at 1, but index=" + index);
    }
    // A refused value must not leave the previous one bound.
    literals.remove(index);
    Object converted = value;
    if (value instanceof Date date) {
      converted = LegacyTimes.toLocalDateTime(date, calendar).toLocalDate();
    } else if (value instanceof Time time) {
      converted = LegacyTimes.toLocalDateTime(time, calendar).toLocalTime();
    } else if (value instanceof Timestamp timestamp) {
      converted = convertTimestamp(index, timestamp, calendar);
    }
    if (converted instanceof Temporal time && time.isSupported(ChronoField.NANO_OF_SECOND)) {
      converted = truncateTime(index, time);
    }
    literals.put(index, Literals.formatValue(converted));
  }

  /**
   * Drops the nanoseconds that the parameter's type lacks. DuckDB would round them into the next
   * day, and cast a compared column to a type that ends in 2262.
   */
  private Temporal truncateTime(int index, Temporal time) throws SQLException {
    int micros = time.get(ChronoField.MICRO_OF_SECOND);
    Temporal truncated = time.with(ChronoField.MICRO_OF_SECOND, micros);
    return truncated.equals(time)
            || !TIME_TYPES.contains(findParameterType(index))
            || getParameterMetaData().getParameterTypeName(index).contains("NANOSECOND")
        ? time
        : truncated;
  }

  /** A {@link Timestamp} is an instant for a TIMESTAMPTZ, and a local time for any other type. */
  private Object convertTimestamp(int index, Timestamp value, @Nullable Calendar calendar)
      throws SQLException {
    LocalDateTime localTime = LegacyTimes.toLocalDateTime(value, calendar);
    int type = findParameterType(index);
    if (type == Types.TIMESTAMP_WITH_TIMEZONE) {
      return value.toInstant();
    }
    List<Instant> sessionInstants =
        connection.getSessionZone().getRules().getValidOffsets(localTime).stream()
            .map(localTime::toInstant)
            .toList();
    if (type == Types.TIMESTAMP
        || type == Types.DATE
        || sessionInstants.equals(List.of(value.toInstant()))) {
      return localTime;
    }
    throw new SQLDataException(
        "Parameter %d could be the local time %s or the instant %s, which differ in time-zone=%s. Cast it to TIMESTAMP or TIMESTAMPTZ, or bind a LocalDateTime or an OffsetDateTime"
            .formatted(index, localTime, value.toInstant(), connection.getSessionZone()));
  }

  /**
   * A parameter such as that of {@code AT (TIMESTAMP => ?)} can be described only with its value.
   */
  private int findParameterType(int index) throws SQLException {
    try {
      return getParameterMetaData().getParameterType(index);
    } catch (IndexOutOfBoundsException e) {
      return Types.OTHER;
    } catch (SQLException e) {
      if (!ArrowFailures.isInvalidArgument(e)) {
        throw e;
      }
      return Types.OTHER;
    }
  }

  public void clearParameters() {
    literals.clear();
  }

  /** The coordinator refuses a row that lacks the last parameters. */
  private List<String> listLiterals() throws SQLException {
    for (int index = 1; index <= literals.size(); index++) {
      if (!literals.containsKey(index)) {
        throw new SQLException("Parameter " + index + " has no value");
      }
    }
    return List.copyOf(literals.values());
  }

  public boolean execute() throws SQLException {
    return runStatement(sql, List.of(listLiterals()), Kind.ANY);
  }

  public @Nullable ResultSet executeQuery() throws SQLException {
    runStatement(sql, List.of(listLiterals()), Kind.QUERY);
    return getResultSet();
  }

  public long executeLargeUpdate() throws SQLException {
    runStatement(sql, List.of(listLiterals()), Kind.WRITE);
    return getLargeUpdateCount();
  }

  public int executeUpdate() throws SQLException {
    return narrowCount(executeLargeUpdate());
  }

  public void addBatch() throws SQLException {
    batch.add(listLiterals());
  }

  @Override
  public void addBatch(String otherSql) throws SQLException {
    throw new SQLException("A prepared statement's batch takes only parameters");
  }

  @Override
  public void clearBatch() {
    batch.clear();
  }

  /** A coordinator returns one count for all rows. */
  @Override
  public long[] executeLargeBatch() throws SQLException {
    List<List<String>> rows = List.copyOf(batch);
    batch.clear();
    long[] counts = new long[rows.size()];
    if (!rows.isEmpty()) {
      runStatement(sql, rows, Kind.WRITE);
      Arrays.fill(counts, rows.size() == 1 ? getLargeUpdateCount() : Statement.SUCCESS_NO_INFO);
    }
    return counts;
  }

  /** Before an execution, the type of a column that depends on a parameter is a guess. */
  public ResultSetMetaData getMetaData() throws SQLException {
    ResultSet result = getResultSet();
    return result != null && !result.isClosed()
        ? result.getMetaData()
        : new ResultMetadataCalls(describeStatement().getMetaData()).getProxy();
  }

  public ParameterMetaData getParameterMetaData() throws SQLException {
    return describeStatement().getParameterMetaData();
  }

  private PreparedStatement describeStatement() throws SQLException {
    if (description == null) {
      description = connection.prepareEnvelope(Envelope.of(sql, List.of()));
    }
    return description;
  }

  @Override
  public void close() {
    super.close();
    if (description != null) {
      closeStatement(description);
    }
  }
}
