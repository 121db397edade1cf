package dev.stagewrite.jdbc;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.DatabaseMetaData;

/** The coordinator's metadata, which has only strings, small integers and booleans. */
final class DatabaseMetadataCalls extends Calls<DatabaseMetaData> {
  private final DatabaseMetaData arrow;
  private final Connection connection;
  private final String url;

  DatabaseMetadataCalls(DatabaseMetaData arrow, Connection connection, String url) {
    super(DatabaseMetaData.class);
    this.arrow = arrow;
    this.connection = connection;
    this.url = url;
  }

  @Override
  Object findDelegate(Method method) {
    return arrow;
  }

  public Connection getConnection() {
    return connection;
  }

  public String getURL() {
    return url;
  }

  public String getDriverName() {
    return "Stagewrite JDBC Driver";
  }
}
