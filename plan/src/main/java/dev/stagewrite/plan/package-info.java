/** The stored records of a query job: its stages, their sources and sinks, and its batches. */
@NullMarked
package dev.stagewrite.plan;

import org.jspecify.annotations.NullMarked;
