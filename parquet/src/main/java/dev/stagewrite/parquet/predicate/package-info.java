/** The conditions by which files, row groups and rows of an input are skipped. */
@NullMarked
package dev.stagewrite.parquet.predicate;

import org.jspecify.annotations.NullMarked;
