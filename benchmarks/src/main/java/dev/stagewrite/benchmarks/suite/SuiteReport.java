package dev.stagewrite.benchmarks.suite;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Collects timed runs, and compares Stagewrite with the fastest peer of each query. */
public final class SuiteReport {
  /** The name of this project's engine. */
  public static final String STAGEWRITE = "stagewrite";

  private final Map<SuiteQuery, Map<String, List<Run>>> runs = new LinkedHashMap<>();
  private final List<String> failures = new ArrayList<>();

  /** {@code cpuSeconds} covers the engine's processes on this machine, without the store. */
  record Run(double wallSeconds, double cpuSeconds, ResultChecker.Output output) {
    String formatFigures() {
      return String.format(
          Locale.ROOT,
          "%.2f s, CPU %.1f s, %d rows, %.1f MB in %d files (median %.1f MB)",
          wallSeconds,
          cpuSeconds,
          output.rowCount(),
          output.sizeBytes() / 1e6,
          output.fileCount(),
          output.medianFileSizeBytes() / 1e6);
    }
  }

  void addRun(SuiteQuery query, String engine, Run run) {
    runs.computeIfAbsent(query, key -> new LinkedHashMap<>())
        .computeIfAbsent(engine, key -> new ArrayList<>())
        .add(run);
  }

  /** Records a query that failed or gave a wrong result, and drops its times. */
  public void addFailure(SuiteQuery query, Exception failure) {
    System.out.println(query.name() + " FAILED: " + failure);
    runs.remove(query);
    failures.add(query.name());
  }

  public boolean hasFailures() {
    return !failures.isEmpty();
  }

  /** Prints the median runs, and then each suite's geometric mean and worst query. */
  public void printSummary() {
    Map<String, Map<String, Double>> speedupsBySuite = new LinkedHashMap<>();
    Map<String, List<Double>> secondsBySeries = new LinkedHashMap<>();
    runs.forEach(
        (query, runsByEngine) -> {
          Map<String, Double> medians = new LinkedHashMap<>();
          runsByEngine.forEach(
              (engine, series) -> medians.put(engine, printMedian(query, engine, series)));
          Double ownSeconds = medians.remove(STAGEWRITE);
          if (ownSeconds != null) {
            secondsBySeries
                .computeIfAbsent(query.suite() + ", " + STAGEWRITE, key -> new ArrayList<>())
                .add(ownSeconds);
          }
          if (!medians.isEmpty()) {
            double peerSeconds = Collections.min(medians.values());
            secondsBySeries
                .computeIfAbsent(query.suite() + ", fastest peer", key -> new ArrayList<>())
                .add(peerSeconds);
            if (ownSeconds != null) {
              System.out.printf(
                  Locale.ROOT, "speedup %s: %.2fx%n", query.name(), peerSeconds / ownSeconds);
              speedupsBySuite
                  .computeIfAbsent(query.suite(), key -> new LinkedHashMap<>())
                  .put(query.name(), peerSeconds / ownSeconds);
            }
          }
        });
    secondsBySeries.forEach(
        (name, seconds) ->
            System.out.printf(
                Locale.ROOT, "%s: geometric mean %.3f s%n", name, computeGeometricMean(seconds)));
    if (hasFailures()) {
      System.out.println("FAILED, and not in the means: " + failures);
    }
    speedupsBySuite.forEach(
        (suite, speedups) -> {
          Map.Entry<String, Double> worst =
              Collections.min(speedups.entrySet(), Map.Entry.comparingByValue());
          System.out.printf(
              Locale.ROOT,
              "%s, %d queries: geometric mean %.2fx; worst %.2fx (%s)%n",
              suite,
              speedups.size(),
              computeGeometricMean(List.copyOf(speedups.values())),
              worst.getValue(),
              worst.getKey());
        });
  }

  private static double printMedian(SuiteQuery query, String engine, List<Run> series) {
    series.sort(Comparator.comparingDouble(Run::wallSeconds));
    Run median = series.get(series.size() / 2);
    System.out.printf(
        Locale.ROOT,
        "median %s %s (%.2f to %.2f s): %s%n",
        query.name(),
        engine,
        series.get(0).wallSeconds(),
        series.get(series.size() - 1).wallSeconds(),
        median.formatFigures());
    return median.wallSeconds();
  }

  private static double computeGeometricMean(List<Double> values) {
    return Math.exp(values.stream().mapToDouble(Math::log).average().orElseThrow());
  }
}
