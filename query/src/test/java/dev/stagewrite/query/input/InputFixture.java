package dev.stagewrite.query.input;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.EngineSettings;
import dev.stagewrite.query.engine.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Writes input files with DuckDB, and reads inputs as a job would: through JSON, batch by batch.
 */
final class InputFixture implements AutoCloseable {
  final Environment environment = Environment.of(new LocalObjectStore());
  final Path root;
  final Engine engine;
  final InputResolver resolver;
  final InputFetcher fetcher;

  InputFixture(Path root) {
    this.root = root;
    engine = new Engine(EngineSettings.of(root.resolve("scratch"), 1).withTimeZone("Asia/Kolkata"));
    resolver = new InputResolver(environment, engine);
    fetcher =
        new InputFetcher(
            environment,
            root.resolve("scratch"),
            name -> {
              Location location = Location.of(root.resolve(name));
              environment
                  .store()
                  .putObject(location, resolver.getAttachments().get(name), WriteCondition.NONE);
              return location;
            });
  }

  Path writeParquet(String name, String sql, String... options) throws IOException {
    Path source = engine.getDirectory().resolve("written.parquet");
    engine.execute(
        "COPY ("
            + sql
            + ") TO "
            + Sql.quoteLiteral(source)
            + " ("
            + String.join(
                ", ", Stream.concat(Stream.of("FORMAT parquet"), Stream.of(options)).toList())
            + ")");
    return writeFile(name, Files.readAllBytes(source));
  }

  Path writeFile(String name, byte[] content) throws IOException {
    Files.createDirectories(root.resolve(name).getParent());
    return Files.write(root.resolve(name), content);
  }

  InputSource openInput(String... names) {
    return resolver.openInput(
        "t", Stream.of(names).map(name -> Location.of(root.resolve(name))).toList());
  }

  /** Returns each row of {@code sql} as its values joined by "|". */
  List<String> readRows(PinnedInput input, Set<String> columnNames, String sql) {
    try (FetchedInput fetched =
        fetcher.fetchInput(
            Json.decodeValue(Json.encodeValue(input), PinnedInput.class), columnNames)) {
      fetched.attachView(engine);
      try {
        return queryRows(sql);
      } catch (StagewriteException e) {
        throw fetched.explainFailure(e);
      }
    }
  }

  List<String> readRows(PinnedInput input) {
    return readRows(input, input.listColumnNames(), "FROM t");
  }

  List<String> readRows(String name) {
    return readRows(openInput(name).pinInput(List.of()));
  }

  List<String> queryRows(String sql) {
    return engine.query(
        "SELECT concat_ws('|', *COLUMNS(*)) FROM (SELECT coalesce(COLUMNS(*)::VARCHAR, 'NULL') FROM ("
            + sql
            + "))",
        row -> row.getString(1));
  }

  static InputFilter createFilter(String column, String operator, String... values) {
    return new InputFilter(column, InputFilter.Operator.valueOf(operator), List.of(values));
  }

  static void assertInvalid(Runnable action, String... messageParts) {
    assertThatThrownBy(action::run)
        .hasMessageContainingAll(messageParts)
        .extracting(StagewriteException::getCodeOf)
        .isEqualTo(ErrorCode.INVALID_INPUT);
  }

  @Override
  public void close() {
    engine.close();
  }
}
