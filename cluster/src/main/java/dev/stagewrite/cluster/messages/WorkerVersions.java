package dev.stagewrite.cluster.messages;

import java.util.Map;
import java.util.Set;

/**
 * What decides the jobs that a worker can run (rule 17).
 *
 * @param formatVersions the highest version that it reads of each record type
 * @param engineVersions the DuckDB versions that hash and aggregate as its own does
 */
public record WorkerVersions(Map<String, Integer> formatVersions, Set<String> engineVersions) {}
