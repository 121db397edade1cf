package dev.stagewrite.jdbc;

import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.arrow.driver.jdbc.shaded.io.grpc.Context;
import org.jspecify.annotations.Nullable;

/**
 * A statement. Each execution is a new prepared statement of Arrow's driver, without parameters.
 */
class StatementCalls extends Calls<Statement> {
  private static final List<List<String>> NO_PARAMETERS = List.of(List.of());

  final ConnectionCalls connection;
  private final List<String> batch = new ArrayList<>();
  private volatile @Nullable PreparedStatement runningQuery;
  private volatile Context.@Nullable CancellableContext runningWrite;
  private @Nullable ResultSet result;
  private long updateCount = -1;
  private int maximumRowCount;
  private int timeoutSeconds;
  private int fetchSize;
  private boolean isClosed;
  private boolean closesOnCompletion;

  /** What the caller expects a statement to be. Any other is refused before it runs. */
  enum Kind {
    QUERY,
    WRITE,
    ANY
  }

  StatementCalls(ConnectionCalls connection, Class<? extends Statement> type) {
    super(type);
    this.connection = connection;
  }

  /** Runs {@code sql} once for each of {@code parameterRows}, and returns whether it is a query. */
  final boolean runStatement(String sql, List<List<String>> parameterRows, Kind expectedKind)
      throws SQLException {
    if (isClosed()) {
      throw new SQLException("The statement is closed");
    }
    closeResult();
    Envelope envelope = Envelope.of(sql, parameterRows);
    PreparedStatement prepared = connection.prepareEnvelope(envelope);
    runningQuery = prepared;
    boolean isQuery = prepared.getMetaData().getColumnCount() > 0;
    if (expectedKind == (isQuery ? Kind.WRITE : Kind.QUERY)) {
      throw new SQLException(
          isQuery
              ? "The statement changes nothing; run it with executeQuery"
              : "The statement returns no rows, and was not run; run it with executeUpdate");
    }
    if (isQuery) {
      startQuery(prepared);
    } else {
      connection.checkWritable();
      runWrite(prepared, envelope);
    }
    return isQuery;
  }

  /** Cancels the call when this thread stops waiting, so that the coordinator sees no client. */
  private void runWrite(PreparedStatement prepared, Envelope envelope) throws SQLException {
    try (Context.CancellableContext call = Context.current().withCancellation()) {
      runningWrite = call;
      updateCount = new WriteExecution(connection, call).runWrite(envelope, prepared);
    } finally {
      runningWrite = null;
    }
  }

  private void startQuery(PreparedStatement prepared) throws SQLException {
    // Arrow's driver holds it as an int of milliseconds.
    prepared.setQueryTimeout(Math.min(timeoutSeconds, Integer.MAX_VALUE / 1000));
    long startNanos = System.nanoTime();
    try {
      ResultSet rows = prepared.executeQuery();
      result =
          new ResultSetCalls(rows, getProxy(), new RowTimeout(prepared, timeoutSeconds, startNanos))
              .getProxy();
    } catch (SQLException | RuntimeException e) {
      // A query that has timed out would keep the connection's thread.
      closeResult();
      throw ArrowFailures.convertFailure(e);
    }
  }

  private void closeResult() {
    PreparedStatement prepared = runningQuery;
    runningQuery = null;
    result = null;
    updateCount = -1;
    if (prepared != null) {
      closeStatement(prepared);
    }
  }

  /** A coordinator keeps nothing for a statement, and a failure must not hide a write's success. */
  @SuppressWarnings("EmptyCatch")
  static void closeStatement(PreparedStatement prepared) {
    try {
      prepared.close();
    } catch (SQLException | RuntimeException e) {
      // Arrow's driver has released the result before it calls the coordinator.
    }
  }

  public boolean execute(String sql) throws SQLException {
    return runStatement(sql, NO_PARAMETERS, Kind.ANY);
  }

  public @Nullable ResultSet executeQuery(String sql) throws SQLException {
    runStatement(sql, NO_PARAMETERS, Kind.QUERY);
    return result;
  }

  public long executeLargeUpdate(String sql) throws SQLException {
    runStatement(sql, NO_PARAMETERS, Kind.WRITE);
    return updateCount;
  }

  public int executeUpdate(String sql) throws SQLException {
    return narrowCount(executeLargeUpdate(sql));
  }

  public void addBatch(String sql) throws SQLException {
    batch.add(sql);
  }

  public void clearBatch() {
    batch.clear();
  }

  public long[] executeLargeBatch() throws SQLException {
    List<String> statements = List.copyOf(batch);
    batch.clear();
    long[] counts = new long[statements.size()];
    for (int index = 0; index < counts.length; index++) {
      try {
        counts[index] = executeLargeUpdate(statements.get(index));
      } catch (SQLException e) {
        throw new BatchUpdateException(
            e.getMessage(), e.getSQLState(), 0, Arrays.copyOf(counts, index), e);
      }
    }
    return counts;
  }

  public int[] executeBatch() throws SQLException {
    return Arrays.stream(executeLargeBatch()).mapToInt(StatementCalls::narrowCount).toArray();
  }

  /** An exception would report a committed write as failed. */
  static int narrowCount(long count) {
    return count > Integer.MAX_VALUE ? Statement.SUCCESS_NO_INFO : (int) count;
  }

  public @Nullable ResultSet getResultSet() {
    return result;
  }

  public long getLargeUpdateCount() {
    return updateCount;
  }

  public int getUpdateCount() {
    return narrowCount(updateCount);
  }

  public boolean getMoreResults() {
    closeResult();
    return false;
  }

  public void cancel() throws SQLException {
    Context.CancellableContext write = runningWrite;
    PreparedStatement prepared = runningQuery;
    if (write != null) {
      write.close();
    } else if (prepared != null) {
      prepared.cancel();
    }
  }

  public void close() {
    isClosed = true;
    closeResult();
  }

  public boolean isClosed() throws SQLException {
    return isClosed || getConnection().isClosed();
  }

  public Connection getConnection() {
    return connection.getProxy();
  }

  public int getMaxRows() {
    return maximumRowCount;
  }

  public void setMaxRows(int count) {
    maximumRowCount = count;
  }

  public int getQueryTimeout() {
    return timeoutSeconds;
  }

  public void setQueryTimeout(int seconds) {
    timeoutSeconds = seconds;
  }

  public int getFetchSize() {
    return fetchSize;
  }

  /** JDBC makes it a hint. The coordinator chooses the size of each batch. */
  public void setFetchSize(int rowCount) {
    fetchSize = rowCount;
  }

  public int getFetchDirection() {
    return ResultSet.FETCH_FORWARD;
  }

  /** JDBC makes it a hint. */
  public void setFetchDirection(int direction) {}

  /** JDBC makes it a hint. */
  public void setPoolable(boolean isPoolable) {}

  public void closeOnCompletion() {
    closesOnCompletion = true;
  }

  public boolean isCloseOnCompletion() {
    return closesOnCompletion;
  }

  public int getResultSetType() {
    return ResultSet.TYPE_FORWARD_ONLY;
  }

  public int getResultSetConcurrency() {
    return ResultSet.CONCUR_READ_ONLY;
  }

  public @Nullable SQLWarning getWarnings() {
    return null;
  }

  /** A statement has no warnings. */
  public void clearWarnings() {}
}
