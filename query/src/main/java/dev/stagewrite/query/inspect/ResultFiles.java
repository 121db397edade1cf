package dev.stagewrite.query.inspect;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.query.correction.CorrectionPlanner;
import dev.stagewrite.query.plan.QueryPlan;
import java.util.function.Predicate;

/** Tells the files of a job's result from those of other jobs, and from the rows that it kept. */
final class ResultFiles {
  private ResultFiles() {}

  static Predicate<Location> createFilter(Job job) {
    Location prefix = job.getTable().getLayout().getDataPrefix().resolve(job.getId());
    if (!job.getPlan().mode().isRewrite()) {
      return file -> prefix.relativize(file).isPresent();
    }
    long queryStageCount =
        QueryPlan.of(job).stages().stream().takeWhile(CorrectionPlanner::isQueryStage).count();
    // A file's name starts with the index of its batch.
    return file ->
        prefix.relativize(file).isPresent()
            && job.getPlan().getStageIndex(Integer.parseInt(file.getName().split("-", 2)[0]))
                < queryStageCount;
  }
}
