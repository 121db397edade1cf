/** Reads JSON lines without losing a digit or a key. */
@NullMarked
package dev.stagewrite.query.text.json;

import org.jspecify.annotations.NullMarked;
