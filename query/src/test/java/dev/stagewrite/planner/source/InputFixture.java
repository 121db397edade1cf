package dev.stagewrite.planner.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.flatbuffers.FlatBufferBuilder;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.input.fetch.InputFetcher;
import dev.stagewrite.parquet.predicate.InputFilter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.Schema;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/**
 * Writes input files with DuckDB, and reads inputs as a job would: through JSON, batch by batch.
 */
final class InputFixture implements AutoCloseable {
  final Environment environment = Environment.of(new LocalObjectStore());
  final Path root;
  final Engine engine;
  final Map<String, List<String>> csvOptions = new HashMap<>();
  final Map<String, List<String>> jsonOptions = new HashMap<>();
  final InputResolver resolver;
  final InputFetcher fetcher;

  InputFixture(Path root) {
    this.root = root;
    engine = new Engine(EngineSettings.of(root.resolve("scratch"), 1).withTimeZone("Asia/Kolkata"));
    resolver =
        new InputResolver(
            environment,
            new InputLocator(environment),
            engine,
            new TextSettings(csvOptions, jsonOptions, "Asia/Kolkata"),
            ReadOptions.DEFAULT);
    fetcher = new InputFetcher(environment, root.resolve("scratch"));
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

  /** Writes a file with parquet-java, with one row for each of {@code rowWriters}. */
  Path writeGroups(String name, String fields, List<Consumer<Group>> rowWriters)
      throws IOException {
    return writeGroups(name, fields, rowWriters, UnaryOperator.identity());
  }

  Path writeGroups(
      String name,
      String fields,
      List<Consumer<Group>> rowWriters,
      UnaryOperator<ExampleParquetWriter.Builder> configurer)
      throws IOException {
    MessageType schema = MessageTypeParser.parseMessageType("message row {" + fields + "}");
    Path path = writeFile(name, new byte[0]);
    try (ParquetWriter<Group> writer =
        configurer
            .apply(ExampleParquetWriter.builder(new LocalOutputFile(path)))
            .withConf(new Configuration(false))
            .withWriteMode(ParquetFileWriter.Mode.OVERWRITE)
            .withType(schema)
            .build()) {
      for (Consumer<Group> rowWriter : rowWriters) {
        Group row = new SimpleGroup(schema);
        rowWriter.accept(row);
        writer.write(row);
      }
    }
    return path;
  }

  void editFooter(Path path, Consumer<FileMetaData> editor) throws IOException {
    byte[] content = Files.readAllBytes(path);
    int footerOffset =
        content.length
            - 8
            - ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN).getInt(content.length - 8);
    FileMetaData metadata =
        Util.readFileMetaData(new ByteArrayInputStream(content, footerOffset, content.length));
    editor.accept(metadata);
    writeWithFooter(path, Arrays.copyOf(content, footerOffset), metadata);
  }

  static void writeWithFooter(Path path, byte[] body, FileMetaData metadata) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(body);
    Util.writeFileMetaData(metadata, output);
    output.write(
        ByteBuffer.allocate(8)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(output.size() - body.length)
            .put("PAR1".getBytes(UTF_8))
            .array());
    Files.write(path, output.toByteArray());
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
    return queryInput(name, "FROM t");
  }

  /** Runs {@code sql} over all columns of the input at {@code name}. */
  List<String> queryInput(String name, String sql) {
    InputSource source = openInput(name);
    PinnedInput input = source.pinInput(List.of());
    source.checkColumns(input.listColumnNames());
    return readRows(input, input.listColumnNames(), sql);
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

  /** Returns the footer metadata of an Arrow schema with {@code fields}. */
  static Map<String, String> encodeArrowSchema(FlatBufferBuilder builder, int... fields) {
    int schema =
        Schema.createSchema(builder, (short) 0, Schema.createFieldsVector(builder, fields), 0, 0);
    builder.finishSizePrefixed(
        Message.createMessage(builder, (short) 4, MessageHeader.Schema, schema, 0, 0));
    return Map.of("ARROW:schema", Base64.getEncoder().encodeToString(builder.sizedByteArray()));
  }
}
