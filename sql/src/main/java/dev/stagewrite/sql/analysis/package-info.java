/** Parses and binds a query, and refuses SQL that reads anything but its inputs. */
@NullMarked
package dev.stagewrite.sql.analysis;

import org.jspecify.annotations.NullMarked;
