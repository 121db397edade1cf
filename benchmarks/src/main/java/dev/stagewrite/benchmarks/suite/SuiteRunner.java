package dev.stagewrite.benchmarks.suite;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Times and checks the runs of a query. Each writes a new table below {@code outputRoot}.
 *
 * @param coreCount the cores of each engine
 */
public record SuiteRunner(
    Environment environment,
    Location inputRoot,
    Location outputRoot,
    int coreCount,
    int warmUpCount,
    int runCount,
    SuiteReport report) {
  /** Alternates the engines. One that fails or gives a wrong result leaves the query's series. */
  public void timeQuery(SuiteQuery query, ResultChecker checker, Map<EngineSpec, Engine> engines)
      throws InterruptedException {
    Map<EngineSpec, Engine> remainingEngines = new LinkedHashMap<>(engines);
    for (int runIndex = -warmUpCount; runIndex < runCount; runIndex++) {
      for (Map.Entry<EngineSpec, Engine> entry : new LinkedHashMap<>(remainingEngines).entrySet()) {
        try {
          timeRun(query, checker, entry.getKey(), entry.getValue(), runIndex < 0);
        } catch (IOException | RuntimeException e) {
          report.addFailure(query, entry.getKey().formatName(), e);
          remainingEngines.remove(entry.getKey());
        }
      }
    }
  }

  private void timeRun(
      SuiteQuery query, ResultChecker checker, EngineSpec spec, Engine engine, boolean isWarmUp)
      throws IOException, InterruptedException {
    long startMillis = System.currentTimeMillis();
    Engine.TimedWrite write =
        engine.timeWrite(
            query,
            inputRoot,
            outputRoot.resolve(environment.generateUuid()),
            spec.getSettings(query, coreCount));
    SuiteReport.Run run =
        new SuiteReport.Run(
            write.wallSeconds(), write.cpuSeconds(), checker.checkAndDeleteFiles(write.metadata()));
    System.out.printf(
        "%s %s%s: %s, from %d ms, %s%n",
        query.name(),
        spec.formatName(),
        isWarmUp ? " warm-up" : "",
        run.formatFigures(),
        startMillis,
        write.details());
    if (!isWarmUp) {
      report.addRun(query, spec.formatName(), run);
    }
  }

  static double sumCpuSeconds(List<ProcessHandle> processes) {
    return processes.stream()
            .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
            .flatMap(process -> process.info().totalCpuDuration().stream())
            .mapToLong(Duration::toMillis)
            .sum()
        / 1000.0;
  }
}
