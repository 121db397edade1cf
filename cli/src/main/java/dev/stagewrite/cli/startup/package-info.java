/** One-time preparation that shortens the start of every later command. */
@NullMarked
package dev.stagewrite.cli.startup;

import org.jspecify.annotations.NullMarked;
