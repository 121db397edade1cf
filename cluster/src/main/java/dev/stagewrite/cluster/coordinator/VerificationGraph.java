package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.engine.EngineVersion;
import java.util.Optional;
import java.util.function.IntPredicate;

/** The only stage of a job that verifies a table. */
final class VerificationGraph implements JobBackend.StageGraph {
  @Override
  public void addFragment(Fragment fragment) {}

  @Override
  public void resolveStages(IntPredicate isStageComplete) {}

  @Override
  public String describeStage(int stageIndex) {
    return "verify files";
  }

  @Override
  public String describeBatchInput(int batchIndex) {
    return "files of one manifest";
  }

  @Override
  public boolean isReplicated(int stageIndex) {
    return true;
  }

  @Override
  public Optional<String> findEngineVersion() {
    return Optional.of(EngineVersion.CURRENT);
  }
}
