package dev.stagewrite.sql.syntax;

import java.math.BigDecimal;

/**
 * USING SAMPLE or TABLESAMPLE.
 *
 * @param size a row count or a percentage
 * @param method System, Bernoulli or Reservoir
 * @param seed -1 if the clause has none
 */
public record Sample(
    BigDecimal size, boolean isPercentage, String method, long seed, boolean isRepeatable) {}
