package dev.stagewrite.benchmarks.suite;

import dev.stagewrite.engine.Sql;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The tables and queries of TPC-H, from Trino's generator. */
final class TpchData {
  private static final Map<String, Double> FILES_PER_SCALE_FACTOR =
      Map.of("lineitem", 1.6, "orders", 0.8, "partsupp", 0.8, "customer", 0.2, "part", 0.2);

  private TpchData() {}

  static List<GeneratedFile> listFiles(double scaleFactor) {
    List<GeneratedFile> files = new ArrayList<>();
    for (TpchTable<?> table : TpchTable.getTables()) {
      int fileCount =
          (int)
              Math.max(
                  1,
                  Math.round(
                      scaleFactor
                          * FILES_PER_SCALE_FACTOR.getOrDefault(table.getTableName(), 0.0)));
      for (int index = 0; index < fileCount; index++) {
        int partNumber = index + 1;
        files.add(
            new GeneratedFile(
                table.getTableName(),
                index,
                directory ->
                    writeText(
                        table,
                        table.createGenerator(scaleFactor, partNumber, fileCount),
                        directory.resolve("rows.tbl"))));
      }
    }
    return files;
  }

  /** Returns a query of the written file. */
  private static String writeText(
      TpchTable<?> table, Iterable<? extends TpchEntity> rows, Path path) throws IOException {
    try (Writer writer = Files.newBufferedWriter(path)) {
      for (TpchEntity row : rows) {
        writer.append(row.toLine()).append('\n');
      }
    }
    String columns =
        table.getColumns().stream()
            .map(column -> column.getColumnName() + ": '" + toSqlType(column) + "'")
            .collect(Collectors.joining(", "));
    return "SELECT * EXCLUDE (padding) FROM read_csv(%s, delim = '|', quote = '', header = false, auto_detect = false, columns = {%s, padding: 'VARCHAR'})"
        .formatted(Sql.quoteLiteral(path), columns);
  }

  private static String toSqlType(TpchColumn<?> column) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> "BIGINT";
      case DOUBLE -> "DECIMAL(12, 2)";
      default -> column.getType().getBase().name();
    };
  }

  /** Returns a query as one statement that DuckDB and Spark accept. */
  static String readQuery(int number) {
    return SqlResources.readSql("io/trino/tpch/queries/q" + number)
        .replaceFirst("(?s)CREATE OR REPLACE VIEW revenue AS(.*?);", "WITH revenue AS ($1)")
        .replaceAll("decimal '([0-9.]+)'", "$1")
        .replaceFirst("(sum\\(l_quantity\\))(\\s+FROM)", "$1 AS total_quantity$2")
        .replace(";", "");
  }

  /** Trino rounds an average or a quotient of decimals to their scale, so these become doubles. */
  static String convertToTrino(String sql) {
    return sql.replaceAll("avg\\((\\w+)\\)", "avg(CAST($1 AS DOUBLE))")
        .replace(") / ", ") * 1e0 / ");
  }
}
