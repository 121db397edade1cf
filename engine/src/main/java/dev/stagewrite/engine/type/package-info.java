/** SQL types, and their mapping to and from Iceberg types. */
@NullMarked
package dev.stagewrite.engine.type;

import org.jspecify.annotations.NullMarked;
