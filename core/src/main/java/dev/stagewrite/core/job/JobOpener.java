package dev.stagewrite.core.job;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates a job, or resumes the one that already has the id. */
public final class JobOpener {
  /** The maximum number of batches in one job. */
  public static final int MAXIMUM_BATCH_COUNT = 10_000_000;

  private static final int CHUNK_SIZE = 1000;
  private static final int DEFAULT_RANGE_SIZE = 1000;
  private static final Duration DEFAULT_DEADLINE = Duration.ofDays(7);
  private final Table table;
  private final int rangeSize;
  private final Duration deadline;

  /**
   * Defines the job from the table's head, which is empty for a new table. Not called when an
   * existing job is resumed.
   */
  @FunctionalInterface
  public interface Planner {
    /** Returns the definition of the job. */
    JobDefinition defineJob(Optional<TableHead> head);
  }

  /**
   * The result of opening a job.
   *
   * @param job null if the job has ended; {@code state} then holds its outcome
   */
  public record OpenedJob(JobState state, @Nullable Job job) {}

  public JobOpener(Table table) {
    this(table, DEFAULT_RANGE_SIZE, DEFAULT_DEADLINE);
  }

  /**
   * Sets the batches for each manifest, and the time after which cleanup may abort an unfinished
   * job.
   */
  public JobOpener(Table table, int rangeSize, Duration deadline) {
    this.table = table;
    this.rangeSize = rangeSize;
    this.deadline = deadline;
  }

  /** Returns a new job id that sorts by time. */
  public static String generateJobId() {
    return DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss-", Locale.ROOT)
            .withZone(ZoneOffset.UTC)
            .format(Instant.now())
        + UUID.randomUUID().toString().substring(24);
  }

  /**
   * Opens a job. Idempotent, also between racing processes: all get the same plan.
   *
   * @param options what the user asked for; an existing job with other options is invalid input
   */
  public OpenedJob openJob(String jobId, Map<String, String> options, Planner planner) {
    JobStateMachine stateMachine = new JobStateMachine(table, jobId);
    JobState state = stateMachine.findState().map(JobStateMachine.Observation::state).orElse(null);
    if (state == null) {
      Job job = writePlan(jobId, options, planner);
      long nowMillis = table.getEnvironment().clock().millis();
      state =
          new JobState(
              JobState.Status.OPEN,
              1,
              job.getPlanId(),
              hashPlan(job),
              hashOptions(options),
              nowMillis,
              nowMillis + deadline.toMillis(),
              null,
              null,
              null);
      if (stateMachine.writeState(null, state).isPresent()) {
        return new OpenedJob(state, job);
      }
      state = stateMachine.readState().state();
    }
    return resumeJob(jobId, options, state);
  }

  /**
   * Opens a job as {@link #openJob} does, but gives a new plan to an unfinished job whose producer
   * is not deterministic. The committers of its earlier plans are refused from then on. The
   * producer must use generations that no earlier plan used.
   */
  public OpenedJob replanJob(String jobId, Map<String, String> options, Planner planner) {
    JobStateMachine stateMachine = new JobStateMachine(table, jobId);
    Job newJob = null;
    while (stateMachine.findState().isPresent()) {
      JobStateMachine.Observation current = stateMachine.resolveState();
      OpenedJob opened = resumeJob(jobId, options, current.state());
      Job storedJob = opened.job();
      if (storedJob == null
          || storedJob.getPlan().isDeterministic()
          || (newJob != null && newJob.getPlanId().equals(storedJob.getPlanId()))) {
        return opened;
      }
      newJob = newJob != null ? newJob : writePlan(jobId, options, planner);
      stateMachine.writeState(
          current, current.state().toPlan(newJob.getPlanId(), hashPlan(newJob)));
    }
    return openJob(jobId, options, planner);
  }

  private OpenedJob resumeJob(String jobId, Map<String, String> options, JobState state) {
    Job job;
    try {
      job = state.hasEnded() ? null : Job.load(table, jobId, state);
    } catch (StagewriteException e) {
      // Cleanup deletes the plan of a job that ended after its state was read.
      JobState currentState = new JobStateMachine(table, jobId).readState().state();
      if (currentState.hasEnded()) {
        return resumeJob(jobId, options, currentState);
      }
      throw e;
    }
    if (!state.optionsHash().equals(hashOptions(options))) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' already exists with other options%s. Use the same options to resume it, or another job id",
          jobId,
          job == null
              ? " and is " + state.status()
              : ": " + describeDifferences(job.getPlan().options(), options));
    }
    return new OpenedJob(state, job);
  }

  private Job writePlan(String jobId, Map<String, String> options, Planner planner) {
    Optional<TableHead> head = table.findHead();
    JobDefinition definition = planner.defineJob(head);
    String planId = table.getEnvironment().generateUuid();
    JobPlan plan =
        writePlanFiles(
            jobId, planId, options, definition, head.map(TableHead::getCurrentVersion).orElse(0L));
    return new Job(table, jobId, planId, plan);
  }

  private static String hashPlan(Job job) {
    return Digests.computeSha256(Json.encodeRecord(job.getPlan()));
  }

  private JobPlan writePlanFiles(
      String jobId,
      String planId,
      Map<String, String> options,
      JobDefinition definition,
      long baseVersion) {
    List<?> inputs = definition.batchInputs();
    if (inputs.size() > MAXIMUM_BATCH_COUNT) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' has batchCount=%d; the limit is %d", jobId, inputs.size(), MAXIMUM_BATCH_COUNT);
    }
    Location prefix = table.getLayout().getPlanPrefix(jobId, planId);
    Parallelism parallelism = table.getEnvironment().parallelism();
    parallelism.forEach(
        List.copyOf(new TreeMap<>(definition.attachments()).entrySet()),
        entry ->
            table
                .getStore()
                .putObject(
                    Job.getAttachmentLocation(prefix, entry.getKey()),
                    entry.getValue(),
                    WriteCondition.NONE));
    // The first chunk is written together with the header, which saves a small job one round trip.
    Map<Location, byte[]> lastFiles = new ConcurrentSkipListMap<>();
    List<String> chunkHashes =
        parallelism.map(
            IntStream.range(0, (inputs.size() + CHUNK_SIZE - 1) / CHUNK_SIZE).boxed().toList(),
            chunkIndex -> {
              byte[] content =
                  Json.encodeRecord(
                      inputs.subList(
                          chunkIndex * CHUNK_SIZE,
                          Math.min(inputs.size(), (chunkIndex + 1) * CHUNK_SIZE)));
              Location location = Job.getChunkLocation(prefix, chunkIndex);
              if (chunkIndex == 0) {
                lastFiles.put(location, content);
              } else {
                table.writeFile(location, content);
              }
              return Digests.computeSha256(content);
            });
    JobPlan plan =
        new JobPlan(
            new TreeMap<>(options),
            definition.mode(),
            definition.definition(),
            baseVersion,
            definition.readsTable(),
            definition.isDeterministic(),
            inputs.size(),
            definition.intermediateBatchCount(),
            rangeSize,
            CHUNK_SIZE,
            chunkHashes,
            definition.producer());
    lastFiles.put(Job.getHeaderLocation(prefix), Json.encodeRecord(plan));
    parallelism.forEach(
        List.copyOf(lastFiles.entrySet()), file -> table.writeFile(file.getKey(), file.getValue()));
    return plan;
  }

  private static String hashOptions(Map<String, String> options) {
    return Digests.computeSha256(Json.encodeValue(new TreeMap<>(options)));
  }

  private static List<String> describeDifferences(
      Map<String, String> stored, Map<String, String> supplied) {
    return Stream.concat(stored.keySet().stream(), supplied.keySet().stream())
        .distinct()
        .sorted()
        .filter(name -> !Objects.equals(stored.get(name), supplied.get(name)))
        .map(
            name ->
                name + " was '" + stored.get(name) + "' and is now '" + supplied.get(name) + "'")
        .toList();
  }
}
