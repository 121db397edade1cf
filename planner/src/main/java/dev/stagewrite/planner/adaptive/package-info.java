/** Decides the batches of query stages from estimated or measured sizes. It needs no engine. */
@NullMarked
package dev.stagewrite.planner.adaptive;

import org.jspecify.annotations.NullMarked;
