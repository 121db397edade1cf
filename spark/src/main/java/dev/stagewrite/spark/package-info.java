/** The Spark DataSource V2 writer: options, type mapping and the driver's side of a write. */
@NullMarked
package dev.stagewrite.spark;

import org.jspecify.annotations.NullMarked;
