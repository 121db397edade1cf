/** The JDBC driver. It sends its calls through Arrow's driver, and converts all values itself. */
@NullMarked
package dev.stagewrite.jdbc;

import org.jspecify.annotations.NullMarked;
