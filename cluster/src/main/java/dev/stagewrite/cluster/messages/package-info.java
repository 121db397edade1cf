/** The messages between coordinators and workers, and the ordered connections that carry them. */
@NullMarked
package dev.stagewrite.cluster.messages;

import org.jspecify.annotations.NullMarked;
