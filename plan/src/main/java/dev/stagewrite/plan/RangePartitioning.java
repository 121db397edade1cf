package dev.stagewrite.plan;

/**
 * Chooses a row's exchange partition by the rank of its key among sampled keys, in place of a hash.
 * The rows of a frequent key are spread over adjacent partitions.
 *
 * @param keySql a BLOB expression over the exchange's columns; keys are compared bytewise
 * @param quantilesSql a query over the stage's views for the sampled keys, in order and in hex
 */
public record RangePartitioning(String keySql, String quantilesSql) {}
