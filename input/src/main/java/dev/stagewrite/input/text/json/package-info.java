/** Reads JSON lines without losing a digit or a key. */
@NullMarked
package dev.stagewrite.input.text.json;

import org.jspecify.annotations.NullMarked;
