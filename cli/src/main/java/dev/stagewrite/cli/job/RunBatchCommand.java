package dev.stagewrite.cli.job;

import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.executor.BatchRunner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs and stages batches without a coordinator. */
@Command(
    name = "run-batch",
    description =
        "Runs and stages one batch or a range. Safe to repeat, concurrently and at any later time.",
    footer = {
      "",
      "Example:",
      "  stagewrite job run-batch --table s3://warehouse/invoices --job-id nightly-2027-01-07 --index 0-9"
    })
final class RunBatchCommand implements Runnable {
  private static final Pattern INDEX_RANGE = Pattern.compile("(\\d{1,9})(?:-(\\d{1,9}))?");
  @Mixin private JobOption job;
  @Mixin private OutputOption output;

  @Option(
      names = "--index",
      required = true,
      paramLabel = "I|A-B",
      description = "A batch index from 0, or an inclusive range.")
  private String index;

  @Override
  public void run() {
    Matcher range = INDEX_RANGE.matcher(index);
    int firstIndex = range.matches() ? Integer.parseInt(range.group(1)) : -1;
    int lastIndex =
        firstIndex >= 0 && range.group(2) != null ? Integer.parseInt(range.group(2)) : firstIndex;
    if (firstIndex < 0 || lastIndex < firstIndex) {
      throw StagewriteException.ofInvalidInput(
          "--index '%s' is invalid: expected an index such as 7, or an ascending range such as 0-9",
          index);
    }
    output.printResult(
        job.applyUnlessEnded(
            openedJob -> {
              try (BatchRunner runner =
                  new BatchRunner(openedJob, ScratchDirectory.getDefaultRoot())) {
                return StagingSummary.stageBatches(
                    openedJob,
                    firstIndex,
                    lastIndex,
                    batchIndex -> runner.runBatch(batchIndex, () -> {}));
              }
            },
            StagingSummary::ofCommitted));
  }
}
