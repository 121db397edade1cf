package dev.stagewrite.core.exchange;

import dev.stagewrite.core.storage.Location;

/**
 * An object that replaces the lost output of a batch, and has the digest of its record (rule 16).
 *
 * @param hasRecordedSegments whether its segments have the record's lengths and checksums;
 *     otherwise a reader takes those from the batch's location hint
 */
public record Replacement(int batchIndex, Location location, boolean hasRecordedSegments) {}
