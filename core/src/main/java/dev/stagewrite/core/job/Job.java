package dev.stagewrite.core.job;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.Digests;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableLayout;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/** An opened job: its immutable plan, and the way to stage its batches. Thread-safe. */
public final class Job {
  private static final int CACHED_CHUNK_COUNT = 8;
  private static final Pattern GENERATION_PATTERN = Pattern.compile("[A-Za-z0-9._-]{1,128}");
  private final Table table;
  private final String id;
  private final String planId;
  private final Location planPrefix;
  private final JobPlan plan;
  private final PartitionSpec spec;
  private final Cache<Integer, JsonNode> chunks =
      Caffeine.newBuilder().maximumSize(CACHED_CHUNK_COUNT).executor(Runnable::run).build();

  Job(Table table, String id, String planId, JobPlan plan) {
    this.table = table;
    this.id = id;
    this.planId = planId;
    this.planPrefix = table.getLayout().getPlanPrefix(id, planId);
    this.plan = plan;
    this.spec = plan.definition().parseSpec();
  }

  /**
   * Loads an existing job. The plan of an ended job may have been deleted; check the state first.
   */
  public static Job load(Table table, String jobId) {
    return load(table, jobId, new JobStateMachine(table, jobId).readState().state());
  }

  /** Loads the plan that {@code state} names. */
  public static Job load(Table table, String jobId, JobState state) {
    Location location = getHeaderLocation(table.getLayout().getPlanPrefix(jobId, state.planId()));
    return new Job(
        table,
        jobId,
        state.planId(),
        readChecked(table, location, state.planHash(), JobPlan.class));
  }

  public Table getTable() {
    return table;
  }

  public String getId() {
    return id;
  }

  public String getPlanId() {
    return planId;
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
    checkBatchIndex(batchIndex);
    int chunkIndex = batchIndex / plan.chunkSize();
    JsonNode chunk = chunks.getIfPresent(chunkIndex);
    if (chunk == null) {
      chunk =
          readChecked(
              table,
              getChunkLocation(planPrefix, chunkIndex),
              plan.chunkHashes().get(chunkIndex),
              JsonNode.class);
      chunks.put(chunkIndex, chunk);
    }
    return Json.MAPPER.convertValue(chunk.get(batchIndex % plan.chunkSize()), type);
  }

  /** Starts an attempt of a deterministic producer. */
  public Attempt startAttempt(int batchIndex) {
    return startAttempt(batchIndex, null);
  }

  /**
   * Starts an attempt. {@code generation} is required exactly if the producer is not deterministic.
   */
  public Attempt startAttempt(int batchIndex, @Nullable String generation) {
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
    Location location = table.getLayout().getFragmentRecord(id, batchIndex, generation);
    return table
        .getStore()
        .getObject(location)
        .map(object -> Json.decodeRecord(object.content(), Fragment.class, location));
  }

  /** Refuses an index that is not in the plan. */
  public void checkBatchIndex(int batchIndex) {
    if (batchIndex < 0 || batchIndex >= plan.batchCount()) {
      throw StagewriteException.ofInvalidInput(
          "Batch index %d is out of range: job '%s' has batchCount=%d",
          batchIndex, id, plan.batchCount());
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
    String expectedPath = "/" + TableLayout.getDataPathPrefix(id, fragment.batchIndex());
    for (StagedFile file : fragment.files()) {
      if (!file.location().uri().contains(expectedPath)) {
        throw StagewriteException.ofInvalidInput(
            "File %s does not belong to batch %d of job '%s'",
            file.location(), fragment.batchIndex(), id);
      }
    }
  }

  static Location getHeaderLocation(Location planPrefix) {
    return planPrefix.resolve("plan");
  }

  static Location getChunkLocation(Location planPrefix, int chunkIndex) {
    return planPrefix.resolve("batches-" + chunkIndex);
  }

  static Location getAttachmentLocation(Location planPrefix, String name) {
    return planPrefix.resolve("attachment-" + name);
  }

  private static <T> T readChecked(
      Table table, Location location, String expectedHash, Class<T> type) {
    byte[] content = table.getStore().readObject(location);
    if (!Digests.computeSha256(content).equals(expectedHash)) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "Plan object %s is corrupt: expected SHA-256 %s",
          location,
          expectedHash);
    }
    return Json.decodeRecord(content, type, location);
  }
}
