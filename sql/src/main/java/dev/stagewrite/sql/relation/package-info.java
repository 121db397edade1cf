/**
 * Relational operators with opaque expressions. They are read from the SQL that DuckDB prints for
 * its own plan, and printed as SQL again. Each column has one name in the whole query.
 */
@NullMarked
package dev.stagewrite.sql.relation;

import org.jspecify.annotations.NullMarked;
