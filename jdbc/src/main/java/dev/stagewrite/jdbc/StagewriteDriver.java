package dev.stagewrite.jdbc;

import java.sql.Connection;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.DriverPropertyInfo;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Properties;
import java.util.logging.Logger;
import org.apache.arrow.driver.jdbc.ArrowFlightConnection;
import org.apache.arrow.driver.jdbc.ArrowFlightJdbcDriver;
import org.jspecify.annotations.Nullable;

/** The driver of URLs that start with {@code jdbc:stagewrite://}. */
public final class StagewriteDriver implements Driver {
  private static final String URL_PREFIX = "jdbc:stagewrite://";

  /** Arrow's driver sends each property that it does not know as a header. */
  private static final String PROTOCOL_HEADER = "stagewrite-jdbc";

  static {
    try {
      DriverManager.registerDriver(new StagewriteDriver());
    } catch (SQLException e) {
      throw new ExceptionInInitializerError(e);
    }
  }

  /** Creates a driver. {@link DriverManager} finds one by itself. */
  public StagewriteDriver() {}

  @Override
  public @Nullable Connection connect(String url, @Nullable Properties info) throws SQLException {
    if (!acceptsURL(url)) {
      return null;
    }
    Properties properties = new Properties();
    if (info != null) {
      properties.putAll(info);
    }
    properties.setProperty(PROTOCOL_HEADER, "1");
    ArrowFlightConnection arrow =
        new ArrowFlightJdbcDriver()
            .connect("jdbc:arrow-flight-sql://" + url.substring(URL_PREFIX.length()), properties);
    String timeZone = arrow.getClientInfo().getProperty("time-zone", "UTC");
    String zoneId =
        ZoneId.getAvailableZoneIds().stream()
            .filter(timeZone::equalsIgnoreCase)
            .findFirst()
            .orElse(timeZone);
    try {
      return new ConnectionCalls(arrow, url, ZoneId.of(zoneId, ZoneId.SHORT_IDS)).getProxy();
    } catch (DateTimeException e) {
      arrow.close();
      throw new SQLException("time-zone=" + timeZone + " is invalid: " + e.getMessage(), e);
    }
  }

  @Override
  public boolean acceptsURL(String url) {
    return url.startsWith(URL_PREFIX);
  }

  @Override
  public DriverPropertyInfo[] getPropertyInfo(String url, Properties info) {
    return new DriverPropertyInfo[0];
  }

  /** Returns the version of the protocol between this driver and a coordinator. */
  @Override
  public int getMajorVersion() {
    return 1;
  }

  @Override
  public int getMinorVersion() {
    return 0;
  }

  @Override
  public boolean jdbcCompliant() {
    return false;
  }

  @Override
  public Logger getParentLogger() throws SQLFeatureNotSupportedException {
    throw new SQLFeatureNotSupportedException("The driver has no logger");
  }
}
