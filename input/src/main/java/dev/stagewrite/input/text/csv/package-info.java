/** Finds the dialect, the header and the rows of a CSV file, and checks every row. */
@NullMarked
package dev.stagewrite.input.text.csv;

import org.jspecify.annotations.NullMarked;
