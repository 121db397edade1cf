/** Reads the fields of ordinary JSON objects without building a document. */
@NullMarked
package dev.stagewrite.engine.json;

import org.jspecify.annotations.NullMarked;
