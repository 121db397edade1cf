package dev.stagewrite.jdbc;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Statement;
import java.time.ZoneId;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A connection. Each statement commits by itself, and resolves names in the default namespace. */
final class ConnectionCalls extends Calls<Connection> {
  private static final Set<String> FORWARDED_NAMES =
      Set.of(
          "close",
          "isClosed",
          "isValid",
          "getWarnings",
          "clearWarnings",
          "getHoldability",
          "beginRequest",
          "endRequest",
          "setClientInfo");
  private static final String DEFAULT_SCHEMA = "default";

  private final Connection arrow;
  private final String url;
  private final ZoneId sessionZone;
  private volatile boolean isAutoCommit = true;
  private volatile boolean isReadOnly;

  ConnectionCalls(Connection arrow, String url, ZoneId sessionZone) {
    super(Connection.class);
    this.arrow = arrow;
    this.url = url;
    this.sessionZone = sessionZone;
  }

  @Override
  @Nullable Object findDelegate(Method method) {
    return FORWARDED_NAMES.contains(method.getName()) ? arrow : null;
  }

  ZoneId getSessionZone() {
    return sessionZone;
  }

  /** Sends {@code envelope} to be described. That has no effect on any table. */
  PreparedStatement prepareEnvelope(Envelope envelope) throws SQLException {
    try {
      return arrow.prepareStatement(envelope.encodeText());
    } catch (SQLException | RuntimeException e) {
      throw ArrowFailures.convertFailure(e);
    }
  }

  void checkWritable() throws SQLException {
    if (isReadOnly) {
      throw new SQLException("The statement writes, but the connection has readOnly=true", "25006");
    }
    if (!isAutoCommit) {
      throw new SQLFeatureNotSupportedException(
          "The statement writes, but the connection has autoCommit=false. Each write commits by itself, so call setAutoCommit(true)");
    }
  }

  public Statement createStatement() {
    return new StatementCalls(this, Statement.class).getProxy();
  }

  public Statement createStatement(int type, int concurrency) throws SQLException {
    checkCursor(type, concurrency);
    return createStatement();
  }

  /** No commit closes a result, so each has the same holdability. */
  public Statement createStatement(int type, int concurrency, int holdability) throws SQLException {
    return createStatement(type, concurrency);
  }

  public PreparedStatement prepareStatement(String sql, int type, int concurrency, int holdability)
      throws SQLException {
    return prepareStatement(sql, type, concurrency);
  }

  public PreparedStatement prepareStatement(String sql) {
    return (PreparedStatement) new PreparedStatementCalls(this, sql).getProxy();
  }

  public PreparedStatement prepareStatement(String sql, int type, int concurrency)
      throws SQLException {
    checkCursor(type, concurrency);
    return prepareStatement(sql);
  }

  private static void checkCursor(int type, int concurrency) throws SQLException {
    if (type != ResultSet.TYPE_FORWARD_ONLY || concurrency != ResultSet.CONCUR_READ_ONLY) {
      throw new SQLFeatureNotSupportedException(
          "A result has type=%d and concurrency=%d; expected TYPE_FORWARD_ONLY and CONCUR_READ_ONLY"
              .formatted(type, concurrency));
    }
  }

  public DatabaseMetaData getMetaData() throws SQLException {
    return new DatabaseMetadataCalls(arrow.getMetaData(), getProxy(), url).getProxy();
  }

  public boolean getAutoCommit() {
    return isAutoCommit;
  }

  /** Pools and tools turn it off before they read, so only a write is then refused. */
  public void setAutoCommit(boolean value) {
    isAutoCommit = value;
  }

  public void commit() throws SQLException {
    checkManualCommit();
  }

  public void rollback() throws SQLException {
    checkManualCommit();
  }

  private void checkManualCommit() throws SQLException {
    if (isAutoCommit) {
      throw new SQLException("The connection has autoCommit=true, so each write has committed");
    }
  }

  public boolean isReadOnly() {
    return isReadOnly;
  }

  public void setReadOnly(boolean value) {
    isReadOnly = value;
  }

  public int getTransactionIsolation() {
    return Connection.TRANSACTION_NONE;
  }

  public void setTransactionIsolation(int level) throws SQLException {
    if (level != Connection.TRANSACTION_NONE) {
      throw new SQLFeatureNotSupportedException(
          "There are no transactions, and so no isolation level=" + level);
    }
  }

  public String getSchema() {
    return DEFAULT_SCHEMA;
  }

  public void setSchema(@Nullable String schema) throws SQLException {
    if (schema != null && !schema.equals(DEFAULT_SCHEMA)) {
      throw createNameRefusal("schema", schema);
    }
  }

  public @Nullable String getCatalog() {
    return null;
  }

  public void setCatalog(@Nullable String catalog) throws SQLException {
    if (catalog != null && !catalog.isEmpty()) {
      throw createNameRefusal("catalog", catalog);
    }
  }

  private static SQLException createNameRefusal(String kind, String name) {
    return new SQLFeatureNotSupportedException(
        "A connection cannot have %s=%s. Qualify each table's name with it".formatted(kind, name));
  }
}
