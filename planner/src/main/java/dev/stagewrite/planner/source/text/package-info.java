/**
 * Infers the columns of CSV and JSON inputs from a sample, and refuses those that are ambiguous.
 */
@NullMarked
package dev.stagewrite.planner.source.text;

import org.jspecify.annotations.NullMarked;
