package dev.stagewrite.query.inspect;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.engine.EngineVersion;
import dev.stagewrite.executor.RunnableBatch;
import dev.stagewrite.planner.request.Inspection;
import dev.stagewrite.query.inspect.ManifestVerifier.Slice;
import dev.stagewrite.query.inspect.ManifestVerifier.VerificationSummary;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Verifies one slice of a table version on a worker. Its record holds the summary. */
public final class VerificationBatch implements RunnableBatch {
  private final Job job;
  private final int batchIndex;
  private final Slice slice;
  private final EngineSettings settings;
  private @Nullable Engine engine;
  private @Nullable VerificationSummary summary;
  private boolean isCancelled;

  /** The job's {@code producer}. Row checksums are hashes, so they depend on the engine. */
  private record Plan(Inspection verification, String engineVersion) {}

  public VerificationBatch(Job job, int batchIndex, EngineSettings settings) {
    this.job = job;
    this.batchIndex = batchIndex;
    this.slice = job.readBatchInput(batchIndex, Slice.class);
    this.settings = settings;
  }

  /** Returns whether the batches of {@code job} are verifications. */
  public static boolean isVerification(Job job) {
    return job.getPlan().producer().has("verification");
  }

  /** The submitter reports damaged manifests. */
  static JobDefinition defineJob(InspectedVersion version, Inspection inspection, int slotCount) {
    return new JobDefinition(
        WriteMode.OVERWRITE,
        SchemaAssigner.assignDefinition(
            new Schema(Types.NestedField.optional(1, "unused", Types.BooleanType.get())),
            List.of(),
            WriteMode.OVERWRITE,
            Optional.empty()),
        true,
        true,
        0,
        Json.MAPPER.valueToTree(new Plan(inspection, EngineVersion.CURRENT)),
        new ManifestVerifier(version).listSlices(slotCount, problem -> {}),
        Map.of());
  }

  /** Sums the records of a job whose batches are all staged. */
  static List<VerificationSummary> readSummaries(Job job) {
    return job.getTable()
        .getEnvironment()
        .parallelism()
        .map(
            IntStream.range(0, job.getPlan().batchCount()).boxed().toList(),
            index ->
                Json.decodeTree(
                    Objects.requireNonNull(job.findFragment(index, null).orElseThrow().producer()),
                    VerificationSummary.class,
                    "of batch " + index));
  }

  @Override
  public long getInputSizeBytes() {
    return slice.sizeBytes();
  }

  @Override
  public long getOutputSizeBytes() {
    return 0;
  }

  @Override
  public long getSpilledBytes() {
    return 0;
  }

  @Override
  public String describeInput() {
    return "entries "
        + slice.firstIndex()
        + " to "
        + slice.endIndex()
        + " of "
        + slice.manifest().location();
  }

  /** Each file is fetched when it is verified, so a slot needs scratch space for only one. */
  @Override
  public void fetchInput() {}

  @Override
  public void computeResult() {
    Plan plan = Json.decodeTree(job.getPlan().producer(), Plan.class, "of the verification plan");
    if (!EngineVersion.isCompatible(plan.engineVersion())) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "The verification needs DuckDB %s, but this worker has %s",
          plan.engineVersion(),
          EngineVersion.CURRENT);
    }
    InspectedVersion version =
        new InspectedVersion(
            job.getTable().getEnvironment(), job.getTable().getLocation(), plan.verification());
    try (Engine opened = openEngine()) {
      summary = new ManifestVerifier(version).verifySlice(opened, settings.scratchRoot(), slice);
    }
  }

  private synchronized Engine openEngine() {
    engine = new Engine(settings);
    if (isCancelled) {
      engine.cancel();
    }
    return engine;
  }

  @Override
  public Optional<Fragment> stageResult(Runnable beforeStaging) {
    beforeStaging.run();
    return job.startAttempt(batchIndex).stageFragment(Json.MAPPER.valueToTree(summary));
  }

  @Override
  public synchronized void cancel() {
    isCancelled = true;
    if (engine != null) {
      engine.cancel();
    }
  }

  @Override
  public void close() {}
}
