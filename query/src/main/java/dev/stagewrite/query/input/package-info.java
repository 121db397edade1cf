/** Pins inputs and makes their files readable by the engine. */
@NullMarked
package dev.stagewrite.query.input;

import org.jspecify.annotations.NullMarked;
