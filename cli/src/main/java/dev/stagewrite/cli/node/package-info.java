/** The commands that run one node in the foreground. */
@NullMarked
package dev.stagewrite.cli.node;

import org.jspecify.annotations.NullMarked;
