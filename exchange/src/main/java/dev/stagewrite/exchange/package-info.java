/** Stores the rows that one query stage passes to others, and fetches a batch's share of them. */
@NullMarked
package dev.stagewrite.exchange;

import org.jspecify.annotations.NullMarked;
