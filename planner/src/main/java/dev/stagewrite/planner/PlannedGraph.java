package dev.stagewrite.planner;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.BatchInput;
import dev.stagewrite.plan.InputReport;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StagePlan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The stages of a query.
 *
 * @param batches for each stage, the batches that read its divided scans
 */
record PlannedGraph(List<StagePlan> stages, List<List<BatchDescription>> batches) {
  /**
   * Refuses a column that the stages read and that has no usable type, and reports what they read.
   */
  InputReport checkInputs(Collection<PlanningInput> inputs) {
    List<InputReport.InputSummary> summaries = new ArrayList<>();
    List<String> warnings = new ArrayList<>();
    for (PlanningInput input : inputs) {
      String name = input.allFiles().name();
      Set<String> columns = new TreeSet<>();
      Map<Location, Long> sizes = new HashMap<>(2 * input.allFiles().files().size());
      Consumer<InputFile> recorder = file -> sizes.put(file.location(), file.sizeBytes());
      for (int index = 0; index < stages.size(); index++) {
        for (ScanSource scan : stages.get(index).listScans()) {
          if (scan.inputName().equals(name)) {
            columns.addAll(scan.columns());
            scan.files().forEach(recorder);
            for (BatchDescription batch : batches.get(index)) {
              BatchInput split = batch.splits().get(scan.viewName());
              if (split != null) {
                split.files().forEach(recorder);
              }
            }
          }
        }
      }
      input.source().checkColumns(columns).forEach(column -> warnings.add(column.formatWarning()));
      summaries.add(
          new InputReport.InputSummary(
              name,
              sizes.size(),
              sizes.values().stream().mapToLong(Long::longValue).sum(),
              input.source().countExcludedFiles()
                  + input.allFiles().files().size()
                  - sizes.size()));
    }
    return new InputReport(summaries, warnings);
  }
}
