/** Turns a query's result into Iceberg data files. */
@NullMarked
package dev.stagewrite.query.sink;

import org.jspecify.annotations.NullMarked;
