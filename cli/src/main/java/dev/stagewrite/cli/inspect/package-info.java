/** The commands that read a table's rows: verify and query. */
@NullMarked
package dev.stagewrite.cli.inspect;

import org.jspecify.annotations.NullMarked;
