/**
 * Decides which worker runs which batch. It performs no I/O, and no decision here affects which
 * rows are published. All state is guarded by the monitor of the {@code Scheduler}.
 */
@NullMarked
package dev.stagewrite.cluster.scheduling;

import org.jspecify.annotations.NullMarked;
