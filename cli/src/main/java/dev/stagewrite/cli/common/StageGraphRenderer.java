package dev.stagewrite.cli.common;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.ByteSizes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Draws query stages as a tree: each stage above the stages that it reads. */
final class StageGraphRenderer {
  private final JsonNode stages;
  private final Set<Integer> drawnIndexes = new HashSet<>();
  private final List<String> lines = new ArrayList<>();

  private StageGraphRenderer(JsonNode stages) {
    this.stages = stages;
  }

  /** Returns the lines that show an array of {@code StageSummary}. */
  static List<String> renderStages(JsonNode stages) {
    StageGraphRenderer renderer = new StageGraphRenderer(stages);
    for (int index = stages.size() - 1; index >= 0; index--) {
      if (!renderer.drawnIndexes.contains(index)) {
        renderer.addStage(index, stages.get(index).path("sink").asText(), "");
      }
    }
    return renderer.lines;
  }

  private void addStage(int index, String consumer, String indent) {
    JsonNode stage = stages.get(index);
    String start = indent + consumer + " <- stage " + index;
    if (!drawnIndexes.add(index)) {
      lines.add(start + " (above)");
      return;
    }
    int firstIndex = stage.path("firstBatchIndex").asInt();
    int batchCount = stage.path("batchCount").asInt();
    String batches =
        !stage.has("batchCount")
            ? "batches not decided"
            : batchCount == 0
                ? "no batches"
                : "batches " + firstIndex + "-" + (firstIndex + batchCount - 1);
    lines.add(
        "%s: %s (%s; about %s in, %s out)"
            .formatted(
                start,
                stage.path("description").asText(),
                batches,
                ByteSizes.formatSize(stage.path("estimatedInputBytes").asLong()),
                ByteSizes.formatSize(stage.path("estimatedOutputBytes").asLong())));
    for (JsonNode source : stage.path("sources")) {
      if (source.has("stage")) {
        addStage(
            source.path("stage").asInt(),
            source.path("mode").asText().toLowerCase(Locale.ROOT),
            indent + "  ");
      }
    }
  }
}
