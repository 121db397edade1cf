package dev.stagewrite.benchmarks.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.cli.demo.Workload;
import dev.stagewrite.core.storage.Location;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** A query over the reference inputs. The same text runs in DuckDB and Spark SQL. */
public enum ReferenceQuery {
  INVOICE_LINES("invoice_lines", ""),
  INVOICE_LINES_BY_DAY("invoice_lines", "day(event_timestamp)"),
  SHIPMENT_TOTALS("shipment_totals", ""),
  LATEST_EVENTS("latest_events", ""),
  CONTAINER_TOTALS("container_totals", ""),
  LATEST_CONTAINER_EVENTS("latest_container_events", "");

  private final String resourceName;
  private final String partitionBy;

  ReferenceQuery(String resourceName, String partitionBy) {
    this.resourceName = resourceName;
    this.partitionBy = partitionBy;
  }

  /** Returns the SQL text. */
  public String readSql() {
    try (InputStream stream =
        requireNonNull(
            Workload.class.getResourceAsStream("/workload/" + resourceName + ".sql"),
            resourceName)) {
      return new String(stream.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the partition fields of the output. */
  public List<String> getPartitionBy() {
    return partitionBy.isEmpty() ? List.of() : List.of(partitionBy);
  }

  /** Returns the inputs that the query reads, below {@code root}. */
  public Map<String, List<Location>> getInputs(Location root) {
    Map<String, List<Location>> inputs = new TreeMap<>(Workload.getInputs(root));
    if (!resourceName.equals(INVOICE_LINES.resourceName)) {
      inputs.remove("rates");
    }
    return inputs;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
