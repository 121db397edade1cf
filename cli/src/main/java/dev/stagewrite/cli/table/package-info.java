/** Commands that inspect and maintain a table. */
@NullMarked
package dev.stagewrite.cli.table;

import org.jspecify.annotations.NullMarked;
