/** Arrow Flight SQL on a coordinator, for JDBC, ADBC and ODBC clients. */
@NullMarked
package dev.stagewrite.flight;

import org.jspecify.annotations.NullMarked;
