package dev.stagewrite.core.job;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.Digests;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.exchange.ExchangeDirectory;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.DeletionVector;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableLayout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/**
 * An opened job: the plan and the generations that one read of its state named, and the way to
 * stage its batches. What it stages after a restart is never published; load the job again.
 * Thread-safe.
 */
public final class Job {
  /** The highest version that this release reads of each record that a worker uses. */
  public static final Map<String, Integer> SUPPORTED_FORMAT_VERSIONS =
      Stream.of(
              JobState.FORMAT,
              JobPlan.FORMAT,
              JobPlan.CHUNK_FORMAT,
              StageRecord.FORMAT,
              Fragment.FORMAT)
          .collect(
              Collectors.toUnmodifiableMap(RecordFormat::name, format -> RecordFormat.VERSION));

  /** Ends the message of a failure that only a new plan can overcome. */
  public static final String RESTART_ADVICE =
      "To redo the job under the same id, repeat the command that opened it with --restart";

  /** The largest integer that every JSON parser reads exactly. */
  private static final long GENERATION_BOUND = 1L << 53;

  /** Release 0.4.0 wrote this version, and its open query jobs continue (rule 29). */
  private static final int MINIMUM_QUERY_PLAN_VERSION = 3;

  private static final int MINIMUM_PINNED_PLAN_VERSION = 4;

  private static final int CACHED_CHUNK_COUNT = 8;
  private static final Pattern GENERATION_PATTERN = Pattern.compile("[A-Za-z0-9._-]{1,128}");
  private final Table table;
  private final String id;
  private final JobState state;
  private final Location planPrefix;
  private final JobPlan plan;
  private final int planVersion;
  private final PartitionSpec spec;
  private final Map<Integer, StageRecord> stageRecords = new ConcurrentHashMap<>();
  private final Cache<Integer, JsonNode> chunks =
      Caffeine.newBuilder().maximumSize(CACHED_CHUNK_COUNT).executor(Runnable::run).build();

  Job(Table table, String id, JobState state, JobPlan plan) {
    this(table, id, state, plan, RecordFormat.VERSION);
  }

  private Job(Table table, String id, JobState state, JobPlan plan, int planVersion) {
    this.planVersion = planVersion;
    this.table = table;
    this.id = id;
    this.state = state;
    this.planPrefix = table.getLayout().getPlanPrefix(id, state.planId());
    this.plan = plan;
    this.spec = plan.definition().parseSpec();
  }

  /**
   * Loads an existing job. The plan of an ended job may have been deleted; check the state first.
   */
  public static Job load(Table table, String jobId) {
    return load(table, jobId, new JobStateMachine(table, jobId).readState().state());
  }

  /**
   * Loads the plan that {@code state} names. The job's table has the rights of the user who opened
   * it, unless {@code table} is limited to a user already.
   */
  public static Job load(Table table, String jobId, JobState state) {
    Location location = getHeaderLocation(table.getLayout().getPlanPrefix(jobId, state.planId()));
    byte[] content = readChecked(table, location, state.planHash());
    JobPlan plan = JobPlan.FORMAT.decodeRecord(content, location);
    UserRights rights = plan.rights();
    // The table may have been copied to this location with its plans.
    Table limitedTable =
        rights == null || table.getEnvironment().getRights() != null
            ? table
            : table.withRights(rights.addWritePrefix(table.getLocation()));
    return new Job(limitedTable, jobId, state, plan, RecordFormat.parseVersion(content));
  }

  /**
   * Refuses a query that a release before 0.4.0 planned, because its plan can hold faults that were
   * fixed since (rule 29). The rows of any other producer cannot be computed again, so it passes.
   */
  public void checkPlanVersion() {
    if (hasOutdatedQuery()) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' has a query plan of an earlier release, with formatVersion=%d, which this release neither runs nor commits. %s",
          id, planVersion, RESTART_ADVICE);
    }
  }

  /** Returns whether the plan is of a release that recorded neither its views nor its table. */
  public boolean hasUnpinnedPlan() {
    return planVersion < MINIMUM_PINNED_PLAN_VERSION;
  }

  boolean hasOutdatedQuery() {
    return planVersion < MINIMUM_QUERY_PLAN_VERSION
        && plan.producer().has("sql")
        && plan.producer().has("session");
  }

  public Table getTable() {
    return table;
  }

  public String getId() {
    return id;
  }

  /** Returns the state that this job was loaded from, which may since have changed. */
  public JobState getLoadedState() {
    return state;
  }

  public String getPlanId() {
    return state.planId();
  }

  /** Returns {@link JobState#formatExecutionId} of the state that this job was loaded from. */
  public String getExecutionId() {
    return state.formatExecutionId();
  }

  /** Returns the generation of a stage, which is 0 in a job of format version 1. */
  public long getGeneration(int stageIndex) {
    return state.getGeneration(stageIndex);
  }

  /** Returns whether {@code otherState} names this job's plan and all of its generations. */
  public boolean isCurrent(JobState otherState) {
    return otherState.planId().equals(state.planId())
        && otherState.generations().equals(state.generations());
  }

  /** Returns whether {@code otherState} names this job's plan and its generation of one stage. */
  public boolean isStageCurrent(int stageIndex, JobState otherState) {
    return otherState.planId().equals(state.planId())
        && otherState.getGeneration(stageIndex) == getGeneration(stageIndex);
  }

  /**
   * Returns whether a worker can run this job, given its {@link #SUPPORTED_FORMAT_VERSIONS}. A
   * worker of 0.1.0 reports none.
   */
  public boolean canRunOn(Map<String, Integer> workerVersions) {
    return SUPPORTED_FORMAT_VERSIONS.entrySet().stream()
        .allMatch(format -> workerVersions.getOrDefault(format.getKey(), 1) >= format.getValue());
  }

  /** Returns the keys of this job's generation of a stage. */
  public StageLayout getStageLayout(int stageIndex) {
    return new StageLayout(
        table.getLayout(),
        id,
        stageIndex,
        getGeneration(stageIndex),
        plan.stages().get(stageIndex).isPublished());
  }

  /** Returns the owner of a stage's files on the workers' disks. */
  public ExchangeDirectory.Owner getExchangeOwner(int stageIndex) {
    return new ExchangeDirectory.Owner(
        table.getLocation(), id, stageIndex, getGeneration(stageIndex));
  }

  public JobPlan getPlan() {
    return plan;
  }

  /** Returns the partition spec; its {@code schema()} is the output schema. */
  public PartitionSpec getSpec() {
    return spec;
  }

  public JobStateMachine getStateMachine() {
    return new JobStateMachine(table, id);
  }

  /** Returns the location of a file that was stored with the plan. */
  public Location getAttachment(String name) {
    return getAttachmentLocation(planPrefix, name);
  }

  /** Returns the description of a batch that the producer put in the plan. */
  public <T> T readBatchInput(int batchIndex, Class<T> type) {
    int stageIndex = plan.getStageIndex(batchIndex);
    return readBatchInput(
        stageIndex, batchIndex - plan.stages().get(stageIndex).firstBatchIndex(), type);
  }

  /**
   * Returns the description at {@code offset} in a stage's {@code batchInputs}. Past their end it
   * decodes an empty object.
   */
  public <T> T readBatchInput(int stageIndex, int offset, Class<T> type) {
    if (offset >= plan.stages().get(stageIndex).inputCount()) {
      return Json.decodeTree(Json.MAPPER.createObjectNode(), type, planPrefix);
    }
    int inputIndex = plan.getInputIndex(stageIndex, offset);
    int chunkIndex = inputIndex / plan.chunkSize();
    JsonNode chunk = chunks.getIfPresent(chunkIndex);
    if (chunk == null) {
      Location location = getChunkLocation(planPrefix, chunkIndex);
      chunk =
          JobPlan.CHUNK_FORMAT.decodeRecord(
              readChecked(table, location, plan.chunkHashes().get(chunkIndex)), location);
      chunks.put(chunkIndex, chunk);
    }
    return Json.decodeTree(
        chunk.get(inputIndex % plan.chunkSize()), type, getChunkLocation(planPrefix, chunkIndex));
  }

  /** Returns a stage's batch count, or empty while its stage record does not exist. */
  public OptionalInt findBatchCount(int stageIndex) {
    return findStageRecord(stageIndex)
        .map(record -> OptionalInt.of(record.batchCount()))
        .orElseGet(() -> getKnownBatchCount(stageIndex));
  }

  /**
   * Returns what {@link #findBatchCount} does, from the records read so far. It sends no request.
   */
  public OptionalInt getKnownBatchCount(int stageIndex) {
    StageRecord record = stageRecords.get(stageIndex);
    if (record != null) {
      return OptionalInt.of(record.batchCount());
    }
    Integer batchCount = plan.stages().get(stageIndex).batchCount();
    return batchCount == null ? OptionalInt.empty() : OptionalInt.of(batchCount);
  }

  /** Reads a stage's record by key, and caches it. A stage with a fixed batch count has none. */
  public Optional<StageRecord> findStageRecord(int stageIndex) {
    if (plan.stages().get(stageIndex).batchCount() == null
        && !stageRecords.containsKey(stageIndex)) {
      StageRecord.FORMAT
          .findRecord(table.getStore(), getStageLayout(stageIndex).getStageRecord())
          .ifPresent(record -> stageRecords.put(stageIndex, record));
    }
    return Optional.ofNullable(stageRecords.get(stageIndex));
  }

  /**
   * Creates a stage's record unless one exists, and returns the record that won (rule 12). {@code
   * record} may be derived only from this job's records of the stage's dependencies, direct or
   * indirect.
   */
  public StageRecord createStageRecord(int stageIndex, StageRecord record) {
    checkPlanVersion();
    Stage stage = plan.stages().get(stageIndex);
    if (stage.batchCount() != null
        || record.batchCount() < 0
        || record.batchCount() > stage.reservedBatchCount()) {
      throw StagewriteException.ofInvalidInput(
          "Stage %d of job '%s' cannot take a record with batchCount=%d: its plan has batchCount=%s and reservedBatchCount=%d",
          stageIndex, id, record.batchCount(), stage.batchCount(), stage.reservedBatchCount());
    }
    Location location = getStageLayout(stageIndex).getStageRecord();
    StageRecord winner =
        StageRecord.FORMAT.createRecord(table.getStore(), location, record)
            ? record
            : StageRecord.FORMAT.decodeRecord(table.getStore().readObject(location), location);
    return stageRecords.computeIfAbsent(stageIndex, index -> winner);
  }

  /**
   * Gives new generations to a stage whose exchange data is lost and to all that depend on it (rule
   * 16). It changes nothing if the job has ended, that stage or the consumer's was restarted
   * already, or the consumer has a record.
   *
   * @param consumerBatchIndex the batch that could not read the data
   * @return the current state, from which the caller loads the job again
   */
  public JobState restartStage(int stageIndex, int consumerBatchIndex) {
    JobStateMachine stateMachine = getStateMachine();
    while (true) {
      JobStateMachine.Observation current = stateMachine.resolveState();
      if (current.state().hasEnded()
          || !isStageCurrent(stageIndex, current.state())
          || !isStageCurrent(plan.getStageIndex(consumerBatchIndex), current.state())
          || findFragment(consumerBatchIndex, null).isPresent()) {
        return current.state();
      }
      BitSet restartedStages = new BitSet();
      List<Long> generations = new ArrayList<>();
      for (int index = 0; index < plan.stages().size(); index++) {
        long generation = current.state().getGeneration(index);
        restartedStages.set(
            index,
            index == stageIndex
                || generation == 0
                || plan.stages().get(index).dependencies().stream().anyMatch(restartedStages::get));
        generations.add(restartedStages.get(index) ? drawGeneration(table) : generation);
      }
      stateMachine.writeState(current, current.state().toGenerations(generations));
    }
  }

  /** Returns an unused generation. A counter would repeat after a state was lost or restored. */
  public static long drawGeneration(Table table) {
    return table.getEnvironment().random().nextLong(1, GENERATION_BOUND);
  }

  /** Starts an attempt of a deterministic producer. */
  public Attempt startAttempt(int batchIndex) {
    return startAttempt(batchIndex, null);
  }

  /**
   * Starts an attempt. {@code generation} is required exactly if the producer is not deterministic.
   */
  public Attempt startAttempt(int batchIndex, @Nullable String generation) {
    checkPlanVersion();
    checkBatchIndex(batchIndex);
    if (plan.isDeterministic()
        ? generation != null
        : generation == null || !GENERATION_PATTERN.matcher(generation).matches()) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' has isDeterministic=%b and cannot stage batch %d with generation=%s",
          id, plan.isDeterministic(), batchIndex, generation);
    }
    return new Attempt(this, batchIndex, generation);
  }

  /** Reads a batch's record by key. {@code generation} is null for a deterministic producer. */
  public Optional<Fragment> findFragment(int batchIndex, @Nullable String generation) {
    Location location =
        getStageLayout(plan.getStageIndex(batchIndex)).getFragmentRecord(batchIndex, generation);
    return table
        .getStore()
        .getObject(location)
        .map(object -> decodeFragment(object.content(), location));
  }

  /** Decodes the stored record at {@code location}; throws CORRUPT_DATA if it is damaged. */
  public static Fragment decodeFragment(byte[] content, Location location) {
    try {
      return Fragment.FORMAT.decodeRecord(content, location);
    } catch (StagewriteException e) {
      throw e.getCode() == ErrorCode.CORRUPT_DATA
          ? new StagewriteException(e.getCode(), e.getMessage() + ". " + RESTART_ADVICE, e)
          : e;
    }
  }

  /**
   * Refuses an index that is not in the expected set: with FRAGMENTS_MISSING while its stage has no
   * record, and otherwise with INVALID_INPUT.
   */
  public void checkBatchIndex(int batchIndex) {
    int stageIndex = plan.getStageIndex(batchIndex);
    int firstIndex = plan.stages().get(stageIndex).firstBatchIndex();
    int batchCount =
        findBatchCount(stageIndex)
            .orElseThrow(
                () ->
                    StagewriteException.of(
                        ErrorCode.FRAGMENTS_MISSING,
                        "Batch %d of job '%s' belongs to stage %d, whose batches are not decided yet",
                        batchIndex,
                        id,
                        stageIndex));
    if (batchIndex - firstIndex >= batchCount) {
      throw StagewriteException.ofInvalidInput(
          "Batch index %d is out of range: stage %d of job '%s' has firstBatchIndex=%d and batchCount=%d",
          batchIndex, stageIndex, id, firstIndex, batchCount);
    }
  }

  /**
   * Refuses a record that is not of this job, or not of the generation that was accepted for its
   * batch.
   */
  public void checkFragment(Fragment fragment, IntFunction<@Nullable String> generationOfIndex) {
    checkBatchIndex(fragment.batchIndex());
    String generation = generationOfIndex.apply(fragment.batchIndex());
    if (!Objects.equals(generation, fragment.generation())) {
      throw StagewriteException.ofInvalidInput(
          "The record of batch %d of job '%s' has generation=%s; expected %s",
          fragment.batchIndex(), id, fragment.generation(), generation);
    }
    StageLayout layout = getStageLayout(plan.getStageIndex(fragment.batchIndex()));

    for (StagedFile file : fragment.files()) {
      if (!layout.isFileOfBatch(file.location(), fragment.batchIndex())) {
        throw StagewriteException.ofInvalidInput(
            "File %s does not belong to batch %d of job '%s' in table %s%s",
            file.location(),
            fragment.batchIndex(),
            id,
            table.getLocation(),
            table.isInCatalog()
                ? ". The table's location may have changed. " + RESTART_ADVICE
                : "");
      }
    }
    for (Fragment.RemovedFile file : fragment.removedFiles()) {
      DeletionVector vector = file.vector();
      if (vector != null
          && !(layout.isPublished()
              && layout.isFileOfBatch(vector.location(), fragment.batchIndex()))) {
        throw StagewriteException.ofInvalidInput(
            "Deletion vector %s is not a published file of batch %d of job '%s'",
            vector.location(), fragment.batchIndex(), id);
      }
    }
    if (fragment.stageGeneration() != layout.generation()) {
      throw StagewriteException.ofInvalidInput(
          "The record of batch %d has stageGeneration=%d; expected %d. It belongs to another job than '%s', or to another run of it",
          fragment.batchIndex(), fragment.stageGeneration(), layout.generation(), id);
    }
  }

  static Location getHeaderLocation(Location planPrefix) {
    return planPrefix.resolve("plan");
  }

  static Location getChunkLocation(Location planPrefix, int chunkIndex) {
    return planPrefix.resolve("batches-" + chunkIndex);
  }

  static Location getAttachmentLocation(Location planPrefix, String name) {
    return TableLayout.getAttachment(planPrefix, name);
  }

  private static byte[] readChecked(Table table, Location location, String expectedHash) {
    byte[] content = table.getStore().readObject(location);
    if (!Digests.computeSha256(content).equals(expectedHash)) {
      throw StagewriteException.of(
          ErrorCode.CORRUPT_DATA,
          "Plan object %s is corrupt: expected SHA-256 %s. %s",
          location,
          expectedHash,
          RESTART_ADVICE);
    }
    return content;
  }
}
