/** The Iceberg table: its layout, version pointer, metadata and manifests. */
@NullMarked
package dev.stagewrite.core.table;

import org.jspecify.annotations.NullMarked;
