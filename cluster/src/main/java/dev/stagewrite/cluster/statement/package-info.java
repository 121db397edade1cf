/** Runs the statements of scripts for every interface, and stores their progress. */
@NullMarked
package dev.stagewrite.cluster.statement;

import org.jspecify.annotations.NullMarked;
