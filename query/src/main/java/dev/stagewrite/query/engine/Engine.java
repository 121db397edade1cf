package dev.stagewrite.query.engine;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;

/** A DuckDB instance that can reach only its own scratch directory. Not thread-safe. */
public final class Engine implements AutoCloseable {
  private final Path directory;
  private final Connection connection;

  /** Converts the current row of a result. */
  @FunctionalInterface
  public interface RowMapper<T> {
    /** Returns the value of the current row. */
    T mapRow(ResultSet row) throws SQLException;
  }

  /** Starts an instance with a new scratch directory below {@code scratchRoot}. */
  public Engine(Path scratchRoot, int threadCount) {
    try {
      directory =
          Files.createTempDirectory(Files.createDirectories(scratchRoot), "stagewrite-")
              .toRealPath();
      Properties properties = new Properties();
      properties.putAll(
          Map.of(
              "threads",
              String.valueOf(threadCount),
              "async_threads",
              "0",
              "enable_external_file_cache",
              "false",
              "autoinstall_known_extensions",
              "false",
              "autoload_known_extensions",
              "false",
              "temp_directory",
              directory.resolve("spill").toString()));
      connection = DriverManager.getConnection("jdbc:duckdb:", properties);
    } catch (IOException | SQLException e) {
      throw new StagewriteException(
          ErrorCode.FAILURE, "Cannot start DuckDB in " + scratchRoot + ": " + e, e);
    }
    execute(
        "SET TimeZone = 'UTC'; SET allowed_directories = "
            + Sql.quoteList(List.of(directory))
            + "; SET enable_external_access = false; SET lock_configuration = true");
  }

  /** Returns the default parent of scratch directories. */
  public static Path getDefaultScratchRoot() {
    return Path.of(System.getProperty("java.io.tmpdir"));
  }

  /** Returns the only directory that SQL can read and write. */
  public Path getDirectory() {
    return directory;
  }

  /** Runs statements that return no rows. */
  public void execute(String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new StagewriteException(ErrorCode.FAILURE, String.valueOf(e.getMessage()), e);
    }
  }

  /** Runs a query and returns all of its rows. */
  public <T> List<T> query(String sql, RowMapper<T> mapper) {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<T> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(mapper.mapRow(result));
      }
      return rows;
    } catch (SQLException e) {
      throw new StagewriteException(ErrorCode.FAILURE, String.valueOf(e.getMessage()), e);
    }
  }

  /** Returns the columns of a query without running it. */
  public List<Column> describeQuery(String sql) {
    return query("DESCRIBE " + sql, row -> new Column(row.getString(1), row.getString(2)));
  }

  /** Deletes a file or a directory tree, if it exists. */
  public static void deleteRecursively(Path root) {
    try (Stream<Path> paths = Files.exists(root) ? Files.walk(root) : Stream.empty()) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw new StagewriteException(ErrorCode.FAILURE, "Cannot close DuckDB: " + e.getMessage(), e);
    } finally {
      deleteRecursively(directory);
    }
  }
}
