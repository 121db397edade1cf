/**
 * Reads text files on a worker: decompression, record boundaries and exact conversion of values.
 */
@NullMarked
package dev.stagewrite.input.text;

import org.jspecify.annotations.NullMarked;
