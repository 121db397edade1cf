/** The bounds on a node's connections and requests, which keep it working under overload. */
@NullMarked
package dev.stagewrite.store.admission;

import org.jspecify.annotations.NullMarked;
