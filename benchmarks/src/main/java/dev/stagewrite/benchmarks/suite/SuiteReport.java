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
  /** The name of this project's engine, and the prefix of the name of each of its clusters. */
  public static final String STAGEWRITE = "stagewrite";

  private final Map<SuiteQuery, Map<String, List<Run>>> runs = new LinkedHashMap<>();
  private final List<String> failures = new ArrayList<>();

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

  /** Records that an engine failed or gave a wrong result, and drops its times for the query. */
  void addFailure(SuiteQuery query, String engine, Exception failure) {
    System.out.println(query.name() + " " + engine + " FAILED: " + failure);
    runs.computeIfAbsent(query, key -> new LinkedHashMap<>()).remove(engine);
    failures.add(query.name() + " " + engine);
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
          Map<String, Double> ownMedians = new LinkedHashMap<>(medians);
          ownMedians.keySet().removeIf(engine -> !engine.startsWith(STAGEWRITE));
          medians.keySet().removeAll(ownMedians.keySet());
          Map<String, Double> seriesMedians = new LinkedHashMap<>(ownMedians);
          if (!medians.isEmpty()) {
            Map.Entry<String, Double> peer =
                Collections.min(medians.entrySet(), Map.Entry.comparingByValue());
            seriesMedians.put("fastest peer", peer.getValue());
            ownMedians.forEach(
                (engine, seconds) -> {
                  double speedup = peer.getValue() / seconds;
                  System.out.printf(
                      Locale.ROOT,
                      "speedup %s, %s over %s: %.2fx%n",
                      query.name(),
                      engine,
                      peer.getKey(),
                      speedup);
                  speedupsBySuite
                      .computeIfAbsent(query.suite() + ", " + engine, key -> new LinkedHashMap<>())
                      .put(query.name(), speedup);
                });
          }
          seriesMedians.forEach(
              (engine, seconds) ->
                  secondsBySeries
                      .computeIfAbsent(query.suite() + ", " + engine, key -> new ArrayList<>())
                      .add(seconds));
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
