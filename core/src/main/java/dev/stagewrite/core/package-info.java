/** Types that every part of the protocol shares: errors, JSON and parallel execution. */
@NullMarked
package dev.stagewrite.core;

import org.jspecify.annotations.NullMarked;
