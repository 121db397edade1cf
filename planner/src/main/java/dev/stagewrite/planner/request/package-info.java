/** The request that describes a query job. */
@NullMarked
package dev.stagewrite.planner.request;

import org.jspecify.annotations.NullMarked;
