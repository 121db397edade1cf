/**
 * Reads text files on a worker: decompression, record boundaries and exact conversion of values.
 */
@NullMarked
package dev.stagewrite.query.text;

import org.jspecify.annotations.NullMarked;
