/** The commands that run and manage jobs. */
@NullMarked
package dev.stagewrite.cli.job;

import org.jspecify.annotations.NullMarked;
