/** Executors that coordinators and workers share. */
@NullMarked
package dev.stagewrite.cluster.concurrent;

import org.jspecify.annotations.NullMarked;
