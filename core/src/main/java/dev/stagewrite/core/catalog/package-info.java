/** The client of Iceberg REST catalogs. */
@NullMarked
package dev.stagewrite.core.catalog;

import org.jspecify.annotations.NullMarked;
