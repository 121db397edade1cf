package dev.stagewrite.plan;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.parquet.predicate.JsonFilter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A scan of an input. Its view has {@code columns}. If {@link StageKind#mayNameUnreadColumns}, it
 * also has the other columns of the input, which fail when they are evaluated.
 *
 * @param mode WHOLE or SPLIT
 * @param filters a conjunction by which rows may be skipped; the stage's SQL still applies it
 * @param files empty if {@code mode} is SPLIT, whose files are in each {@link BatchDescription}
 * @param enumCandidates the text columns that a batch may read as one ENUM type, which the
 *     candidates of all scans of the stage share
 * @param keyColumns for each key of the stage's sink that copies a column of this scan, that column
 * @param directScan if not null, how a batch of this scan may bypass the stage's SQL
 * @param aggregatedScan if not null, how a batch may aggregate rows while it decodes them
 * @param jsonFilters further conditions by which rows may be skipped
 */
public record ScanSource(
    String viewName,
    String inputName,
    ReadMode mode,
    Set<String> columns,
    List<InputFilter> filters,
    List<InputFile> files,
    Set<String> enumCandidates,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<JoinFilter> joinFilters,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> keyColumns,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable DirectScan directScan,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable AggregatedScan aggregatedScan,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<JsonFilter> jsonFilters)
    implements StageSource {

  /** Refuses a mode that only an exchange has. */
  @JsonCreator
  public ScanSource {
    joinFilters = Objects.requireNonNullElse(joinFilters, List.of());
    jsonFilters = Objects.requireNonNullElse(jsonFilters, List.of());
    keyColumns = Objects.requireNonNullElse(keyColumns, Map.of());
    if (mode == ReadMode.PARTITIONED) {
      throw new IllegalArgumentException("Scan '" + viewName + "' cannot have mode=" + mode);
    }
  }

  /** Creates a scan that no join prunes. */
  public ScanSource(
      String viewName,
      String inputName,
      ReadMode mode,
      Set<String> columns,
      List<InputFilter> filters,
      List<InputFile> files,
      Set<String> enumCandidates) {
    this(
        viewName,
        inputName,
        mode,
        columns,
        filters,
        files,
        enumCandidates,
        List.of(),
        Map.of(),
        null,
        null,
        List.of());
  }

  /** Returns the same scan with other {@code joinFilters} and {@code keyColumns}. */
  public ScanSource withJoinFilters(List<JoinFilter> otherFilters, Map<String, String> otherKeys) {
    return withHints(otherFilters, otherKeys, directScan, aggregatedScan, jsonFilters);
  }

  /** Returns the same scan of an input that has the same columns. */
  public ScanSource withInputName(String otherName) {
    return new ScanSource(
        viewName,
        otherName,
        mode,
        columns,
        filters,
        files,
        enumCandidates,
        joinFilters,
        keyColumns,
        directScan,
        aggregatedScan,
        jsonFilters);
  }

  /** Returns the same scan with other {@code filters}. */
  public ScanSource withFilters(List<InputFilter> otherFilters) {
    return new ScanSource(
        viewName,
        inputName,
        mode,
        columns,
        otherFilters,
        files,
        enumCandidates,
        joinFilters,
        keyColumns,
        directScan,
        aggregatedScan,
        jsonFilters);
  }

  /** Returns the same scan with another {@code directScan}. */
  public ScanSource withDirectScan(DirectScan otherScan) {
    return withHints(joinFilters, keyColumns, otherScan, aggregatedScan, jsonFilters);
  }

  /** Returns the same scan with another {@code aggregatedScan}. */
  public ScanSource withAggregatedScan(AggregatedScan otherScan) {
    return withHints(joinFilters, keyColumns, directScan, otherScan, jsonFilters);
  }

  /** Returns the same scan with other {@code jsonFilters}. */
  public ScanSource withJsonFilters(List<JsonFilter> otherFilters) {
    return withHints(joinFilters, keyColumns, directScan, aggregatedScan, otherFilters);
  }

  /** Returns a copy with the components that only speed up the scan. */
  private ScanSource withHints(
      List<JoinFilter> joinFilters,
      Map<String, String> keyColumns,
      @Nullable DirectScan directScan,
      @Nullable AggregatedScan aggregatedScan,
      List<JsonFilter> jsonFilters) {
    return new ScanSource(
        viewName,
        inputName,
        mode,
        columns,
        filters,
        files,
        enumCandidates,
        joinFilters,
        keyColumns,
        directScan,
        aggregatedScan,
        jsonFilters);
  }
}
