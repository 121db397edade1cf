/** Options and output that several commands share. */
@NullMarked
package dev.stagewrite.cli.common;

import org.jspecify.annotations.NullMarked;
