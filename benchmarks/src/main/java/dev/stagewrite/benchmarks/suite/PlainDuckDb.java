package dev.stagewrite.benchmarks.suite;

import com.sun.management.OperatingSystemMXBean;
import dev.stagewrite.engine.ScratchDirectory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;

/** A DuckDB instance in UTC that shares no setting, reader or rewrite with the product. */
final class PlainDuckDb implements AutoCloseable {
  private static final long MEMORY_LIMIT_BYTES =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() * 2 / 5;

  private final Path directory;
  private final Connection connection;

  PlainDuckDb() throws IOException {
    directory = Files.createTempDirectory("stagewrite-suite-");
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("temp_directory", directory.resolve("spill").toString());
    try {
      connection = DriverManager.getConnection("jdbc:duckdb:", settings);
    } catch (SQLException e) {
      throw new IOException(e);
    }
    execute(
        "SET TimeZone = 'UTC'; SET enable_external_file_cache = false; SET memory_limit = '"
            + MEMORY_LIMIT_BYTES
            + "B'");
  }

  Path getDirectory() {
    return directory;
  }

  void execute(String sql) throws IOException {
    execute(sql, Duration.ZERO);
  }

  /** A {@code timeout} of 0 is no limit. */
  void execute(String sql, Duration timeout) throws IOException {
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout((int) timeout.toSeconds());
      statement.execute(sql);
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  List<List<String>> queryRows(String sql) throws IOException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<List<String>> rows = new ArrayList<>();
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
          row.add(result.getString(index));
        }
        rows.add(row);
      }
      return rows;
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    try {
      connection.close();
    } catch (SQLException e) {
      throw new IOException(e);
    } finally {
      ScratchDirectory.deleteRecursively(directory);
    }
  }
}
