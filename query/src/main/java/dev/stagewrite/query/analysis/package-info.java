/** Proves from DuckDB's bound plan how a query may be split. */
@NullMarked
package dev.stagewrite.query.analysis;

import org.jspecify.annotations.NullMarked;
