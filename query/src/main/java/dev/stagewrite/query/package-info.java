/** The request that describes a query job. */
@NullMarked
package dev.stagewrite.query;

import org.jspecify.annotations.NullMarked;
