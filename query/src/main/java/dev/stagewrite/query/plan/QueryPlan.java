package dev.stagewrite.query.plan;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.query.analysis.QueryClass;
import dev.stagewrite.query.exchange.Exchange;
import dev.stagewrite.query.input.FirstRankWindow;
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
 * @param sql one SELECT without a terminator, which can be put in parentheses
 * @param reason why the query has its class
 * @param method how the rows of the split input reach their batches, in words for the user
 * @param keyColumns the columns of the split input that a key-local query is divided by
 * @param splitInput the input that is divided into batches, without its files; null if the query
 *     reads no input that can be divided
 * @param smallInputs the inputs that every batch reads whole
 * @param columnsRead the columns that the query needs, by input name
 * @param firstRankWindow lets a batch skip rows of the split input; the result is the same without
 *     it
 * @param enumCandidates the text columns that a batch may read as one ENUM type, by input name; the
 *     result is the same without them
 */
public record QueryPlan(
    String sql,
    Session session,
    QueryClass queryClass,
    String reason,
    String method,
    List<String> keyColumns,
    @Nullable PinnedInput splitInput,
    List<PinnedInput> smallInputs,
    Map<String, Set<String>> columnsRead,
    @Nullable Exchange exchange,
    @Nullable FirstRankWindow firstRankWindow,
    @Nullable Map<String, Set<String>> enumCandidates,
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

  /** Returns all pinned inputs. The split input has each file that a batch reads, whole. */
  public List<PinnedInput> readInputs(Job job) {
    if (splitInput == null) {
      return smallInputs;
    }
    List<InputFile> files =
        IntStream.range(0, job.getPlan().batchCount())
            .mapToObj(index -> job.readBatchInput(index, BatchInput.class))
            .flatMap(input -> input.files().stream())
            .map(
                part ->
                    new InputFile(
                        part.location(),
                        part.sizeBytes(),
                        part.etag(),
                        part.partitionValues(),
                        null,
                        null,
                        List.of(),
                        part.attachmentName()))
            .distinct()
            .toList();
    return Stream.concat(Stream.of(splitInput.withFiles(files)), smallInputs.stream()).toList();
  }

  /** Returns the columns of {@code input} that the query needs. */
  public Set<String> getColumnsRead(PinnedInput input) {
    return requireNonNull(columnsRead.get(input.name()));
  }

  /** Returns the columns of {@code input} that a batch may read as an ENUM. */
  public Set<String> getEnumCandidates(PinnedInput input) {
    return enumCandidates == null ? Set.of() : enumCandidates.getOrDefault(input.name(), Set.of());
  }
}
