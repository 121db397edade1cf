package dev.stagewrite.query.plan;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.query.analysis.QueryClass;
import dev.stagewrite.query.input.InputFile;
import dev.stagewrite.query.input.PinnedInput;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a stored plan that all batches of a query share.
 *
 * @param sql one SELECT without a trailing semicolon, which can be put in parentheses
 * @param reason why the query has its class
 * @param key the column of the split input that a key-local query is divided by
 * @param splitInput the input that is divided into batches, without its files
 * @param smallInputs the inputs that every batch reads whole
 * @param columnsRead the columns that the query needs, by input name
 */
public record QueryPlan(
    String sql,
    Session session,
    QueryClass queryClass,
    String reason,
    @Nullable String key,
    PinnedInput splitInput,
    List<PinnedInput> smallInputs,
    Map<String, Set<String>> columnsRead,
    long targetFileSizeBytes,
    List<String> checks) {
  /** Returns the query plan of a job. */
  public static QueryPlan of(Job job) {
    if (!job.getPlan().producer().has("sql")) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' has no query; its files come from another producer", job.getId());
    }
    return Json.MAPPER.convertValue(job.getPlan().producer(), QueryPlan.class);
  }

  /** Returns all pinned inputs; the split input is first and has the files of all batches. */
  public List<PinnedInput> readInputs(Job job) {
    List<InputFile> files =
        IntStream.range(0, job.getPlan().batchCount())
            .mapToObj(index -> job.readBatchInput(index, BatchInput.class))
            .flatMap(input -> input.files().stream())
            .toList();
    return Stream.concat(Stream.of(splitInput.withFiles(files)), smallInputs.stream()).toList();
  }
}
