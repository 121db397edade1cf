package dev.stagewrite.planner;

import dev.stagewrite.sql.relation.Window;

/**
 * What some operators of a stage compute, in a form that a plan for hot keys can divide.
 *
 * @param window computes one rank, over an operator of the same stage
 * @param selectsOutranked whether the result has the rows above {@code maximumRank}, which must be
 *     distinct, without their rank. Otherwise it has at least the other rows.
 */
record RankFilter(Window window, long maximumRank, boolean selectsOutranked) {}
