/** The data directory: its format version, free space and durable file operations. */
@NullMarked
package dev.stagewrite.store.disk;

import org.jspecify.annotations.NullMarked;
