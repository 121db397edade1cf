package dev.stagewrite.planner;

import dev.stagewrite.plan.BatchDescription;
import java.util.List;
import java.util.Map;

/**
 * Batches of one or more scans, such that all rows with one value of a key are in one batch.
 *
 * @param keyColumns the key's column in each scan, by view name
 * @param method names the layout of the inputs that allows it, for the user
 */
record KeyDivision(Map<String, String> keyColumns, String method, List<BatchDescription> batches) {}
