/** The nodes of a store and the authenticated HTTP calls between them. */
@NullMarked
package dev.stagewrite.store.peer;

import org.jspecify.annotations.NullMarked;
