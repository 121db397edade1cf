/** The tables of a warehouse, as the read-only Iceberg REST catalog serves them. */
@NullMarked
package dev.stagewrite.cluster.catalog;

import org.jspecify.annotations.NullMarked;
