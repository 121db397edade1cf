/** Finds the files or the snapshot of an input at submit, and pins them. */
@NullMarked
package dev.stagewrite.query.source;

import org.jspecify.annotations.NullMarked;
