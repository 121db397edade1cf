/** Reads tables and staged results back, to query, check and verify them. */
@NullMarked
package dev.stagewrite.query.inspect;

import org.jspecify.annotations.NullMarked;
