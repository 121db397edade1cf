package dev.stagewrite.engine;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.fraction.FractionFunction;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;
import org.jspecify.annotations.Nullable;

/**
 * A DuckDB instance that can reach only its scratch directory and the fetched inputs. Only {@link
 * #cancel} and {@link #isCancelled} are thread-safe.
 */
public final class Engine implements AutoCloseable {
  /** DuckDB's default for {@link #setNestedLoopThreshold}. */
  public static final long DEFAULT_NESTED_LOOP_THRESHOLD = 5;

  // DuckDB reports the class of an error only as a prefix of its message.
  private static final Pattern INVALID_INPUT_PATTERN =
      Pattern.compile(
          "^(Binder|Parser|Catalog|Conversion|Invalid Input|Invalid type|Mismatch Type|Out of Range|Decimal|Permission|Not implemented) Error");
  private static final Executor INTERRUPT_EXECUTOR =
      CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS, Runnable::run);

  /**
   * A result that is produced one chunk at a time is still in the CPU cache when it is consumed.
   */
  private static final String SINGLE_THREAD_SETTINGS = "SET max_streaming_buffer_size = '1KB'; ";

  /** The same in every engine. */
  private static final AtomicReference<List<String>> ALL_OPTIMIZERS =
      new AtomicReference<>(List.of());

  private final ScratchDirectory scratch;
  private final DuckDBConnection connection;
  private final boolean isUtc;
  private volatile boolean isCancelled;
  private boolean isClosed;
  private @Nullable Set<String> optimizers;
  private Map.@Nullable Entry<String, String> lastConstant;

  /** Converts the current row of a result. */
  @FunctionalInterface
  public interface RowMapper<T> {
    /** Returns the value of the current row. */
    T mapRow(ResultSet row) throws SQLException;
  }

  /** Starts an instance with the default settings for {@code threadCount} threads. */
  public Engine(Path scratchRoot, int threadCount) {
    this(EngineSettings.of(scratchRoot, threadCount));
  }

  /** Starts an instance with a new scratch directory. */
  public Engine(EngineSettings settings) {
    NativeLibraries.loadLibraries();
    isUtc = settings.timeZone().matches("(?i)(Etc/)?(UTC|GMT)");
    scratch = new ScratchDirectory(settings.scratchRoot());
    Path directory = scratch.getPath();
    try {
      connection =
          (DuckDBConnection)
              new DuckDBDriver().connect("jdbc:duckdb:", createProperties(settings, directory));
    } catch (SQLException e) {
      scratch.close();
      throw new StagewriteException(
          ErrorCode.FAILURE, "Cannot start DuckDB in " + settings.scratchRoot() + ": " + e, e);
    }
    List<Path> allowedDirectories = new ArrayList<>(scratch.getSpace().listInputDirectories());
    allowedDirectories.add(directory);
    long spillLimitBytes =
        Objects.requireNonNullElse(
            settings.spillLimitBytes(), directory.toFile().getUsableSpace() / 2);
    try {
      FractionFunction.registerFunctions(connection);
      JsonNumberFunction.registerFunctions(connection);
      RangeFunction.registerFunctions(connection);
      // The calendar would otherwise follow the machine's locale. DuckDB drops the minutes of
      // UTC+05:30, but not those of GMT+05:30.
      execute(
          (settings.threadCount() == 1 ? SINGLE_THREAD_SETTINGS : "")
              + "SET max_temp_directory_size = '"
              + spillLimitBytes
              + "B'; SET TimeZone = "
              + Sql.quoteLiteral(settings.timeZone().replaceFirst("^UTC(?=[+-])", "GMT"))
              + "; SET Calendar = 'gregorian'; SET allowed_directories = "
              + Sql.quoteList(allowedDirectories)
              + "; SET allowed_configs = ['disabled_optimizers', 'nested_loop_join_threshold', 'jdbc_stream_results']; SET enable_external_access = false; SET lock_configuration = true");
      enableOnlyOptimizers(Optimizers.ALLOWED);
      execute(RowOrdinals.CREATE_SEQUENCE_SQL);
    } catch (SQLException e) {
      close();
      throw toException(e);
    } catch (StagewriteException e) {
      close();
      throw e;
    }
  }

  /**
   * Loads the driver, whose registration with Flight Recorder takes longer than starting an engine.
   */
  public static void initializeDriver() {
    new DuckDBDriver();
  }

  private static Properties createProperties(EngineSettings settings, Path directory) {
    Properties properties = new Properties();
    properties.setProperty("threads", String.valueOf(settings.threadCount()));
    properties.setProperty("pin_threads", "off");
    properties.setProperty("async_threads", "0");
    // A recursive CTE would otherwise block its thread on a read that no other thread runs.
    properties.setProperty("debug_physical_table_scan_execution_strategy", "SYNCHRONOUS");
    properties.setProperty("memory_limit", settings.memoryLimitBytes() + "B");
    properties.setProperty("temp_directory", directory.resolve("spill").toString());
    // Input files are rewritten in place for each batch, so their content must never be cached.
    properties.setProperty("enable_external_file_cache", "false");
    // A filter would otherwise emit a result of under 64 rows after later, larger ones.
    properties.setProperty("enable_caching_operators", "false");
    properties.setProperty("partitioned_write_max_open_files", "1100");
    // The alternative to filtered aggregates cannot be divided, and takes minutes to export.
    properties.setProperty("pivot_filter_threshold", String.valueOf(Integer.MAX_VALUE));
    properties.setProperty("autoinstall_known_extensions", "false");
    properties.setProperty("autoload_known_extensions", "false");
    return properties;
  }

  /** Returns whether the session's time zone is UTC. */
  public boolean isUtc() {
    return isUtc;
  }

  /** Returns this engine's own directory, which SQL can read and write. */
  public Path getDirectory() {
    return scratch.getPath();
  }

  /** Returns the connection. Convert its errors with {@link #toException}. */
  public DuckDBConnection getConnection() {
    if (isCancelled) {
      throw StagewriteException.of(ErrorCode.FAILURE, "The query was cancelled");
    }
    return connection;
  }

  /**
   * Converts a DuckDB error. One that the SQL or the data causes, so that a retry cannot help, is
   * invalid input.
   */
  public static StagewriteException toException(SQLException failure) {
    String message = String.valueOf(failure.getMessage());
    return new StagewriteException(
        INVALID_INPUT_PATTERN.matcher(message).lookingAt()
            ? ErrorCode.INVALID_INPUT
            : ErrorCode.FAILURE,
        ErrorMessages.formatMessage(message),
        failure);
  }

  /** Runs statements that return no rows. */
  public void execute(String sql) {
    try (Statement statement = getConnection().createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw toException(e);
    }
  }

  /** Turns on the optimizers {@code names} for all later queries, and all others off. */
  public void enableOnlyOptimizers(Set<String> names) {
    if (names.equals(optimizers)) {
      return;
    }
    List<String> allOptimizers =
        ALL_OPTIMIZERS.updateAndGet(
            known ->
                known.isEmpty()
                    ? query("FROM duckdb_optimizers()", row -> row.getString(1))
                    : known);
    execute(
        "SET disabled_optimizers = "
            + Sql.quoteLiteral(String.join(",", Optimizers.excludeNames(allOptimizers, names))));
    optimizers = Set.copyOf(names);
  }

  /**
   * Makes a join without an equality run nested loops if an input has fewer than {@code rowCount}
   * rows.
   */
  public void setNestedLoopThreshold(long rowCount) {
    execute("SET nested_loop_join_threshold = " + rowCount);
  }

  /** Runs a query and returns all of its rows. */
  public <T> List<T> query(String sql, RowMapper<T> mapper) {
    try (Statement statement = getConnection().createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<T> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(mapper.mapRow(result));
      }
      return rows;
    } catch (SQLException e) {
      throw toException(e);
    }
  }

  /**
   * Returns the one value of {@code sql}, which must depend on nothing but its text. It does not
   * run again if the previous call had the same text.
   */
  public String queryConstant(String sql) {
    if (lastConstant == null || !lastConstant.getKey().equals(sql)) {
      lastConstant = Map.entry(sql, query(sql, row -> row.getString(1)).get(0));
    }
    return lastConstant.getValue();
  }

  /** Returns the columns of a query without running it. */
  public List<Column> describeQuery(String sql) {
    return query("DESCRIBE " + sql, row -> new Column(row.getString(1), row.getString(2)));
  }

  /** Fails the running query and every later one. A cancelled engine can only be closed. */
  public synchronized void cancel() {
    if (!isCancelled) {
      isCancelled = true;
      interruptUntilClosed();
    }
  }

  public boolean isCancelled() {
    return isCancelled;
  }

  // DuckDB clears the interrupt when a query starts, so one interrupt could be lost.
  private synchronized void interruptUntilClosed() {
    if (isClosed) {
      return;
    }
    try {
      // The public Statement.cancel() does nothing while a streamed result is being read, and the
      // reader holds the connection's lock. This monitor keeps the native connection alive instead.
      Field reference = DuckDBConnection.class.getDeclaredField("connRef");
      Method interrupt =
          Class.forName(NativeLibraries.DUCKDB_CLASS_NAME)
              .getDeclaredMethod("duckdb_jdbc_interrupt", ByteBuffer.class);
      reference.setAccessible(true);
      interrupt.setAccessible(true);
      interrupt.invoke(null, reference.get(connection));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot call duckdb_jdbc_interrupt", e);
    }
    INTERRUPT_EXECUTOR.execute(this::interruptUntilClosed);
  }

  @Override
  public void close() {
    synchronized (this) {
      if (isClosed) {
        return;
      }
      isClosed = true;
    }
    try (scratch) {
      connection.close();
    } catch (SQLException e) {
      throw toException(e);
    }
  }

  /** Runs a statement that writes rows, and returns their count. */
  public long executeUpdate(String sql) {
    try (Statement statement = getConnection().createStatement()) {
      return statement.executeLargeUpdate(sql);
    } catch (SQLException e) {
      throw toException(e);
    }
  }
}
