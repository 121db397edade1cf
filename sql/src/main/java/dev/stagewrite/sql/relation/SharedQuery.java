package dev.stagewrite.sql.relation;

/**
 * A common table expression, whose references must all see the same rows.
 *
 * @param isCorrelation whether it holds the outer rows of a correlated subquery. One reference is
 *     then joined to the subquery, in which the others supply the distinct correlated values.
 */
public record SharedQuery(String name, Operator definition, boolean isCorrelation) {}
