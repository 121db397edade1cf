package dev.stagewrite.engine;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.type.SqlType;
import java.io.IOException;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.duckdb.DuckDBResultSet;

/** The calls of DuckDB's driver that only SQL clients need. */
public final class ClientQueries {
  private ClientQueries() {}

  /**
   * Runs {@code sql} while {@code consumer} reads and closes its {@code ArrowReader}. The driver
   * reaches Arrow by reflection, so neither that nor {@code allocator} has a static type.
   */
  public static void exportArrow(
      Engine engine, String sql, Object allocator, int batchRowCount, Consumer<Object> consumer) {
    engine.execute("SET jdbc_stream_results = true");
    try (Statement statement = engine.getConnection().createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      consumer.accept(
          result.unwrap(DuckDBResultSet.class).arrowExportStream(allocator, batchRowCount));
    } catch (SQLException e) {
      throw Engine.toException(e);
    }
  }

  /**
   * Converts the failure of an {@code ArrowReader}, whose message has that of DuckDB after a
   * prefix.
   */
  public static StagewriteException toStreamFailure(IOException failure) {
    return Engine.toException(
        new SQLException(
            String.valueOf(failure.getMessage())
                .replaceFirst("^.*?CDataJniException\\{errno=-?[0-9]+, message=(?s)(.*)}$", "$1"),
            failure));
  }

  /**
   * Returns the type of each parameter of {@code sql}; empty for one that the binder leaves open.
   */
  public static List<Optional<SqlType>> inferParameterTypes(Engine engine, String sql) {
    try (PreparedStatement statement = engine.getConnection().prepareStatement(sql)) {
      ParameterMetaData metadata = statement.getParameterMetaData();
      List<Optional<SqlType>> types = new ArrayList<>();
      for (int number = 1; number <= metadata.getParameterCount(); number++) {
        types.add(
            Optional.of(SqlType.parse(metadata.getParameterTypeName(number)))
                .filter(type -> type.getKind() != SqlType.Kind.OTHER));
      }
      return types;
    } catch (SQLException e) {
      throw Engine.toException(e);
    }
  }
}
