/** The command line. */
@NullMarked
package dev.stagewrite.cli;

import org.jspecify.annotations.NullMarked;
