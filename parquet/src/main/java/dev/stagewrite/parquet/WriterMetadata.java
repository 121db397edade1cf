package dev.stagewrite.parquet;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.stagewrite.core.Json;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.Type;

/** What Spark, Hive, Arrow and pandas state in a footer about the meaning of the stored values. */
public final class WriterMetadata {
  /** The column in which Arrow stores a pandas index that has no name. */
  public static final String UNNAMED_INDEX_NAME = "__index_level_0__";

  private static final String SPARK_PREFIX = "org.apache.spark.";

  private final Map<String, String> properties = new HashMap<>();
  private final long rowCount;
  private final String createdBy;
  private final JsonNode pandas;

  WriterMetadata(FileMetaData metadata) throws IOException {
    if (metadata.isSetKey_value_metadata()) {
      for (KeyValue entry : metadata.getKey_value_metadata()) {
        properties.put(entry.getKey(), Objects.requireNonNullElse(entry.getValue(), ""));
      }
    }
    rowCount = metadata.getNum_rows();
    createdBy = Objects.toString(metadata.getCreated_by(), "");
    String json = properties.get("pandas");
    pandas =
        json == null
            ? MissingNode.getInstance()
            : Json.MAPPER.reader().with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS).readTree(json);
  }

  /** Returns whether the library of pyarrow wrote the file, with or without an Arrow schema. */
  boolean isFromArrowCpp() {
    return createdBy.startsWith("parquet-cpp");
  }

  boolean isFromSpark() {
    return properties.containsKey(SPARK_PREFIX + "version")
        || properties.containsKey(SPARK_PREFIX + "sql.parquet.row.metadata");
  }

  /** Returns whether early dates and timestamps of a physical type are in the Julian calendar. */
  boolean usesLegacyCalendar(Type type) {
    boolean isInt96 = type == Type.INT96;
    String version = properties.get(SPARK_PREFIX + "version");
    if (version == null) {
      return type == Type.INT32 && "false".equals(properties.get("writer.date.proleptic"));
    }
    return properties.containsKey(SPARK_PREFIX + (isInt96 ? "legacyINT96" : "legacyDateTime"))
        || version.startsWith("2.")
        || (isInt96 && version.startsWith("3.0."));
  }

  /** Returns the time zone in which Spark converted to the legacy calendar. */
  String getLegacyTimeZone() {
    return properties.getOrDefault(SPARK_PREFIX + "timeZone", "UTC");
  }

  ArrowField readArrowSchema() throws IOException {
    String text = properties.get("ARROW:schema");
    return text == null ? ArrowField.UNKNOWN : ArrowField.decodeSchema(text);
  }

  /** Returns whether pandas had durations in a column, which fastparquet stores as times. */
  boolean isTimedelta(String columnName) {
    return findPandasColumn(columnName).path("numpy_type").asText().startsWith("timedelta64");
  }

  /** Returns whether pandas had timestamps without a time zone in a column. */
  boolean isLocalTimestamp(String columnName) {
    return findPandasColumn(columnName).path("pandas_type").asText().equals("datetime");
  }

  private JsonNode findPandasColumn(String columnName) {
    return pandas
        .path("columns")
        .valueStream()
        .filter(column -> column.path("name").asText().equals(columnName))
        .findFirst()
        .orElse(MissingNode.getInstance());
  }

  /**
   * Returns the index that pandas stored as a range in place of a column. As in pyarrow, a range of
   * another length than the file is ignored: it describes the frame before a filter or a split.
   */
  public Optional<SequenceColumn> findRangeIndex() {
    JsonNode index = pandas.path("index_columns").path(0);
    long start = index.path("start").asLong();
    long step = index.path("step").asLong();
    return index.path("kind").asText().equals("range")
            && step != 0
            && -Math.floorDiv(start - index.path("stop").asLong(), step) == rowCount
        ? Optional.of(
            new SequenceColumn(
                index.hasNonNull("name") ? index.get("name").asText() : UNNAMED_INDEX_NAME,
                start,
                step))
        : Optional.empty();
  }
}
