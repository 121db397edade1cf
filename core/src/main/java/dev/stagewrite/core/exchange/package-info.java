/** Keeps the data that passes between stages: in the store, or on the disks of workers. */
@NullMarked
package dev.stagewrite.core.exchange;

import org.jspecify.annotations.NullMarked;
