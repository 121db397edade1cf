/** Parses small CSV files, and refuses those that can be read in two ways. */
@NullMarked
package dev.stagewrite.query.source.csv;

import org.jspecify.annotations.NullMarked;
