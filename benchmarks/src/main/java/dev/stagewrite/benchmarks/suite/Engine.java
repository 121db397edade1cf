package dev.stagewrite.benchmarks.suite;

import dev.stagewrite.core.storage.Location;
import java.io.IOException;
import java.util.Map;
import org.apache.iceberg.TableMetadata;

/** A system that writes the result of a suite's query to a new Iceberg table. */
public interface Engine {
  /** {@code cpuSeconds} covers the engine's processes on this machine, without the store. */
  record TimedWrite(
      double wallSeconds, double cpuSeconds, TableMetadata metadata, String details) {}

  /** Runs {@code query} on the tables below {@code inputRoot}, with session {@code settings}. */
  TimedWrite timeWrite(
      SuiteQuery query, Location inputRoot, Location table, Map<String, String> settings)
      throws IOException, InterruptedException;
}
