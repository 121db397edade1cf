package dev.stagewrite.benchmarks.suite;

import dev.stagewrite.benchmarks.reference.PeerProcesses;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Times Trino's {@code INSERT}. Before the clock starts, the input files become Iceberg tables with
 * statistics, and the output table is created.
 */
public final class TrinoEngine implements Engine {
  private final List<String> serverSettings;
  private final String cpus;
  private final Map<String, String> variables;
  private final Environment environment;
  private final Path directory;
  private final Set<Location> registeredInputs = new HashSet<>();
  private @Nullable TrinoServer server;
  private int tableCount;

  /** The first write starts the server; each of {@code serverSettings} is {@code NAME=VALUE}. */
  public TrinoEngine(
      List<String> serverSettings, String cpus, Map<String, String> variables, Path directory) {
    this.serverSettings = serverSettings;
    this.cpus = cpus;
    this.variables = variables;
    this.environment = Environment.fromVariables(variables);
    this.directory = directory;
  }

  @Override
  public TimedWrite timeWrite(
      SuiteQuery query, Location inputRoot, Location table, Map<String, String> settings)
      throws IOException, InterruptedException {
    if (server == null || !server.process().isAlive()) {
      registeredInputs.clear();
      server = TrinoServer.start(serverSettings, cpus, variables, directory);
    }
    String schema = query.dataset().name().toLowerCase(Locale.ROOT);
    try (Connection connection = server.openSession(schema, settings);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE SCHEMA IF NOT EXISTS " + schema);
      for (Map.Entry<String, List<Location>> input : query.getInputs(inputRoot).entrySet()) {
        registerInput(statement, input.getKey(), input.getValue().get(0));
      }
      String tableName = createOutputTable(statement, query, table);
      List<ProcessHandle> processes = List.of(server.process().toHandle());
      double startCpuSeconds = SuiteRunner.sumCpuSeconds(processes);
      long startNanos = System.nanoTime();
      statement.execute("INSERT INTO " + tableName + "\n" + query.trinoSql());
      double wallSeconds = (System.nanoTime() - startNanos) / 1e9;
      double cpuSeconds = SuiteRunner.sumCpuSeconds(processes) - startCpuSeconds;
      try (ResultSet result =
          statement.executeQuery(
              "SELECT max(file) FROM \"" + tableName + "$metadata_log_entries\"")) {
        result.next();
        Location file = Location.parse(result.getString(1));
        return new TimedWrite(
            wallSeconds,
            cpuSeconds,
            Table.parseMetadata(file, environment.store().readObject(file)),
            "JVM writer");
      }
    } catch (SQLException e) {
      throw new IOException(e.getMessage() + "; " + PeerProcesses.preserveLog(server.logFile()), e);
    }
  }

  private void registerInput(Statement statement, String name, Location input)
      throws IOException, SQLException {
    if (!registeredInputs.contains(input)) {
      statement.execute("CREATE OR REPLACE TABLE " + name + " (" + readColumns(input) + ")");
      statement.execute(
          "ALTER TABLE %s EXECUTE add_files(location => %s, format => 'PARQUET')"
              .formatted(name, Sql.quoteLiteral(input.uri())));
      statement.execute("ANALYZE " + name);
      registeredInputs.add(input);
    }
  }

  private String readColumns(Location input) throws IOException {
    try (PlainDuckDb database = new PlainDuckDb()) {
      Path file =
          Files.write(
              database.getDirectory().resolve("input.parquet"),
              environment.store().readObject(input.resolve("000000.parquet")));
      return database.queryRows("DESCRIBE FROM " + Sql.quoteLiteral(file)).stream()
          .map(column -> column.get(0) + " " + column.get(1))
          .collect(Collectors.joining(", "));
    }
  }

  /** Names the columns by position, since a query may leave some unnamed. */
  private String createOutputTable(Statement statement, SuiteQuery query, Location table)
      throws SQLException {
    if (!query.partitionBy().isEmpty()) {
      throw new UnsupportedOperationException("The Trino peer writes only unpartitioned tables");
    }
    String tableName = "output_" + tableCount++;
    try (PreparedStatement prepared =
        statement.getConnection().prepareStatement(query.trinoSql())) {
      statement.execute(
          "CREATE TABLE %s (%s) WITH (location = %s) AS %s%nWITH NO DATA"
              .formatted(
                  tableName,
                  IntStream.range(0, prepared.getMetaData().getColumnCount())
                      .mapToObj(index -> "column_" + index)
                      .collect(Collectors.joining(", ")),
                  Sql.quoteLiteral(table.uri()),
                  query.trinoSql()));
    }
    return tableName;
  }
}
