package dev.stagewrite.planner.correction;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.input.fetch.InputFetcher;
import dev.stagewrite.parquet.FooterCache;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the range of a UUID, floating-point, string or binary sort column from data files, because
 * manifests and footers omit or truncate it. The range of an unsorted file can be too narrow, so it
 * must not be used to skip rows.
 */
final class SortBoundsReader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SortBoundsReader.class);
  private static final int FILE_CONCURRENCY = 8;

  private record Sample(BaseFile.EncodedBounds bounds, boolean hasNull) {}

  private final Environment environment;
  private final PinnedInput input;
  private final Schema schema;
  private final int fieldId;
  private @Nullable Engine engine;

  SortBoundsReader(Environment environment, PinnedInput input, Schema schema, int fieldId) {
    this.environment = environment;
    this.input = input;
    this.schema = schema;
    this.fieldId = fieldId;
  }

  Type getType() {
    return schema.findType(fieldId);
  }

  /** Returns {@code files} with the bounds of their values, or empty if one is unreadable. */
  Optional<List<BaseFile>> readBounds(List<BaseFile> files) {
    try {
      return Optional.of(
          environment
              .parallelism()
              .limitTo(FILE_CONCURRENCY)
              .map(
                  files,
                  base ->
                      new BaseFile(
                          base.file(),
                          base.originalPath(),
                          base.rowCount(),
                          List.of(readFileBounds(base.file())))));
    } catch (StagewriteException e) {
      if (!e.getCode().isConclusive()) {
        throw e;
      }
      // The rewrite verifies the checksums, and names a damaged file.
      LOGGER.warn("Files with an unreadable sort column count as overlapping: {}", e.getMessage());
      return Optional.empty();
    }
  }

  /** The first and last row groups of a sorted file hold its extremes, unless they have NULLs. */
  private BaseFile.EncodedBounds readFileBounds(InputFile pinned) {
    InputFile file = pinned.withRowCount(null).withDeletes(null);
    int groupCount =
        FooterCache.getFooter(environment.store(), file.location(), file.etag(), file.sizeBytes())
            .getMetadata()
            .getRow_groupsSize();
    if (groupCount > 2) {
      Sample sample =
          readSample(List.of(file.withRowGroups(0, 1), file.withRowGroups(groupCount - 1, 1)));
      if (!sample.hasNull()) {
        return sample.bounds();
      }
    }
    return readSample(List.of(file)).bounds();
  }

  private Sample readSample(List<InputFile> parts) {
    List<Types.NestedField> ancestors = TypeUtil.ancestorFields(schema, fieldId);
    Types.NestedField column =
        ancestors.isEmpty() ? schema.findField(fieldId) : ancestors.get(ancestors.size() - 1);
    String value = FileStages.formatFieldPath(schema, fieldId);
    String hexFormat =
        switch (getType().typeId()) {
          case UUID -> "replace(%s(%s)::VARCHAR, '-', '')";
          // The constant string keeps DuckDB from returning a short key as a BIGINT.
          case FLOAT, DOUBLE ->
              "hex(create_sort_key(%s(%s), 'ASC NULLS LAST', '', 'ASC NULLS LAST'))";
          default -> "hex(%s(%s))";
        };
    try (FetchedInput fetched =
        new InputFetcher(environment, ScratchDirectory.getDefaultRoot())
            .fetchInput(input.withFiles(parts), Set.of(column.name()))) {
      return querySample(
          "SELECT %s, %s, count(%s) < count(*) FROM (%s)"
              .formatted(
                  hexFormat.formatted("min", value),
                  hexFormat.formatted("max", value),
                  value,
                  fetched.getSelectSql()));
    }
  }

  private synchronized Sample querySample(String sql) {
    if (engine == null) {
      // Not the planner's engine, because some corrupt content invalidates the one that reads it.
      engine = new Engine(ScratchDirectory.getDefaultRoot(), 1);
    }
    return engine
        .query(
            sql,
            row ->
                new Sample(
                    new BaseFile.EncodedBounds(
                        parseHex(row.getString(1)), parseHex(row.getString(2))),
                    row.getBoolean(3)))
        .get(0);
  }

  private static @Nullable ByteBuffer parseHex(@Nullable String text) {
    return text == null ? null : ByteBuffer.wrap(HexFormat.of().parseHex(text));
  }

  @Override
  public synchronized void close() {
    if (engine != null) {
      engine.close();
    }
  }
}
