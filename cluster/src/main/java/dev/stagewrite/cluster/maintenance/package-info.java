/** Expires, compacts and cleans the tables that ask for it. */
@NullMarked
package dev.stagewrite.cluster.maintenance;

import org.jspecify.annotations.NullMarked;
