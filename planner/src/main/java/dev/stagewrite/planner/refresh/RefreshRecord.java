package dev.stagewrite.planner.refresh;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Release;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.engine.EngineVersion;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.plan.Session;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.sql.statement.SqlLexer;
import dev.stagewrite.sql.statement.Token;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Everything that decides the rows of a version of {@code run --incremental}. It is an attachment
 * of the job's plan, and only a cache: without it, the next run is a full one.
 *
 * @param release the versions of Stagewrite and of DuckDB
 * @param options the options of the request that affect rows, by their names on the command line
 * @param sql the query with its parameters bound
 * @param schemaJson the table's schema, with its field ids
 * @param inputs each with all its files, before the pruning of files
 * @param snapshotIds the snapshot of each input that is an Iceberg table
 * @param columnsRead the columns that a full run reads of each input
 * @param breaksTies whether ties were broken by all columns
 * @param chunks null unless the job stores partial aggregates
 */
public record RefreshRecord(
    String release,
    Map<String, String> options,
    String sql,
    Session session,
    JsonNode schemaJson,
    List<PinnedInput> inputs,
    Map<String, Long> snapshotIds,
    Map<String, Set<String>> columnsRead,
    boolean breaksTies,
    @Nullable Chunks chunks) {
  private static final String ATTACHMENT_NAME = "refresh";
  private static final RecordFormat<RefreshRecord> FORMAT =
      RecordFormat.of(ATTACHMENT_NAME, RefreshRecord.class);
  private static final Pattern ROW_OPTION_PATTERN =
      Pattern.compile("(?s)time-zone|(csv|json)-option .*");

  /** Returns the value of {@code release} in this process. */
  public static String formatRelease() {
    return "Stagewrite " + Release.readVersion() + " with DuckDB " + EngineVersion.CURRENT;
  }

  /**
   * Returns the value of {@code options} for a request whose parameters, views and macros are
   * expanded. The SQL lacks its string literals, because {@link MovedFilters} compares those.
   */
  public static Map<String, String> selectOptions(QueryRequest request) {
    Map<String, String> options = new TreeMap<>(request.toOptions());
    options.keySet().removeIf(name -> !ROW_OPTION_PATTERN.matcher(name).matches());
    options.put(
        "sql",
        SqlLexer.listTokens(request.sql()).stream()
            .map(token -> token.kind() == Token.Kind.STRING ? "?" : token.text())
            .collect(Collectors.joining(" ")));
    return options;
  }

  /** Returns the record of {@code job}, if it has one. */
  public static Optional<RefreshRecord> find(Job job) {
    return FORMAT.findRecord(job.getTable().getStore(), job.getAttachment(ATTACHMENT_NAME));
  }

  /** Returns this record as an attachment of a job's definition. */
  public Map<String, Payload> toAttachment() {
    return Map.of(ATTACHMENT_NAME, Payload.of(FORMAT.encodeRecord(this)));
  }

  /** Returns the input {@code name}. */
  public PinnedInput getInput(String name) {
    return inputs.stream().filter(input -> input.name().equals(name)).findFirst().orElseThrow();
  }

  /** Returns a copy with another {@code breaksTies} and other {@code chunks}. */
  public RefreshRecord withState(boolean otherBreaksTies, @Nullable Chunks otherChunks) {
    return new RefreshRecord(
        release,
        options,
        sql,
        session,
        schemaJson,
        inputs,
        snapshotIds,
        columnsRead,
        otherBreaksTies,
        otherChunks);
  }
}
