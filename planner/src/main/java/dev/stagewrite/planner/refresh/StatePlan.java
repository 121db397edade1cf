package dev.stagewrite.planner.refresh;

import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.SharedQuery;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Schema;

/**
 * The operators of a job that computes its whole result from partial aggregates.
 *
 * @param state the partial aggregates, which the job also stores
 * @param schema that in which they are stored
 * @param readFileCount the files of the chunked input that the job reads
 */
public record StatePlan(
    Relation result,
    SharedQuery state,
    Schema schema,
    Map<String, DerivedScan> derivedScans,
    Chunks chunks,
    int readFileCount) {
  /** Returns the number of files that the partial aggregates cover. */
  public int countFiles() {
    return chunks.files().values().stream().mapToInt(List::size).sum();
  }
}
