package dev.stagewrite.query.inspect;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.correction.RowChangePlanner;
import java.util.List;
import java.util.function.Predicate;

/** Tells the files of a job's result from those of other jobs, and from the rows that it kept. */
final class ResultFiles {
  private ResultFiles() {}

  /** Returns false if the job adds no rows; its checks then see the whole version as {@code t}. */
  static boolean hasResult(Job job) {
    return job.getPlan().mode().addsRows();
  }

  static Predicate<Location> createFilter(Job job) {
    // The table's root is ignored, because the writer may have used another path of it.
    String prefix = job.getTable().getLayout().getDataPrefix().getName() + "/" + job.getId() + "/";
    Predicate<Location> isJobFile =
        file -> TableLayout.getRelativePath(file.uri()).startsWith(prefix);
    if (!job.getPlan().mode().isRewrite()) {
      return isJobFile;
    }
    List<StagePlan> stages = QueryPlan.of(job).stages();
    // A file's name starts with the index of its batch.
    return file ->
        isJobFile.test(file)
            && RowChangePlanner.isResultStage(
                stages.get(
                    job.getPlan()
                        .getStageIndex(Integer.parseInt(file.getName().split("-", 2)[0]))));
  }
}
