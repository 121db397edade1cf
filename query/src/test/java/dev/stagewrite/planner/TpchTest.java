package dev.stagewrite.planner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.Sql;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every TPC-H query gives the single-machine result, with any join method. */
class TpchTest {
  private static final double SCALE_FACTOR = 0.01;
  private static QueryFixture fixture;

  @BeforeAll
  static void generateTables(@TempDir Path directory) throws SQLException, IOException {
    fixture = new QueryFixture(directory);
    fixture.executeSql("SET disabled_optimizers = 'aggregate_function_rewriter'");
    for (TpchTable<?> table : TpchTable.getTables()) {
      List<String> lines = new ArrayList<>();
      for (TpchEntity entity : table.createGenerator(SCALE_FACTOR, 1, 1)) {
        lines.add(entity.toLine());
      }
      Path path = Files.write(directory.resolve(table.getTableName() + ".tbl"), lines);
      String columns =
          table.getColumns().stream()
              .map(column -> column.getColumnName() + ": '" + toSqlType(column) + "'")
              .collect(Collectors.joining(", "));
      fixture.addInput(
          table.getTableName(),
          "SELECT * EXCLUDE (padding) FROM read_csv(%s, delim = '|', quote = '', header = false, auto_detect = false, columns = {%s, padding: 'VARCHAR'})"
              .formatted(Sql.quoteLiteral(path), columns),
          lines.size() > 1000 ? 3 : 1);
    }
  }

  private static String toSqlType(TpchColumn<?> column) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> "BIGINT";
      case DOUBLE -> "DECIMAL(12, 2)";
      default -> column.getType().getBase().name();
    };
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  static IntStream listQueryNumbers() {
    return IntStream.rangeClosed(1, 22);
  }

  @ParameterizedTest
  @MethodSource("listQueryNumbers")
  void givesTheSingleMachineResult(int queryNumber) throws IOException {
    String sql;
    try (InputStream stream =
        requireNonNull(TpchTable.class.getResourceAsStream("queries/q" + queryNumber + ".sql"))) {
      // Query 15 creates a view first.
      sql =
          new String(stream.readAllBytes(), UTF_8)
              .replaceFirst("(?s)CREATE OR REPLACE VIEW revenue AS(.*?);", "WITH revenue AS ($1)");
    }
    fixture.compareAllMethods(sql, queryNumber);
  }
}
