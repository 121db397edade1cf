package dev.stagewrite.planner.source;

import java.util.Optional;

/**
 * The {@code bucket} partition of a file.
 *
 * @param number the key's hash modulo {@code bucketCount}; empty for the partition of NULL values
 */
public record FileBucket(int bucketCount, Optional<Integer> number) {}
