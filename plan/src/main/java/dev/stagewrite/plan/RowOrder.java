package dev.stagewrite.plan;

/**
 * Two equivalent forms of an order of an exchange's rows.
 *
 * @param keySql an expression over the exchange's columns for a result of {@code create_sort_key}
 * @param termsSql the terms of an ORDER BY
 */
public record RowOrder(String keySql, String termsSql) {}
