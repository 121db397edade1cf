/**
 * Stores the rows that one query stage passes to others, and fetches a batch's share of them. A
 * producer writes to a {@link SegmentSink}. An {@link OutputHandle} stands for a stage's staged
 * output, direct or merged, and a consumer reads it through a {@link SegmentSource}.
 */
@NullMarked
package dev.stagewrite.exchange;

import org.jspecify.annotations.NullMarked;
