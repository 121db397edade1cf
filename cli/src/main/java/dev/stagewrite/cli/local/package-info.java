/** A multi-process cluster on one machine. */
@NullMarked
package dev.stagewrite.cli.local;

import org.jspecify.annotations.NullMarked;
