/** The object store interface, its implementations, and retries. */
@NullMarked
package dev.stagewrite.core.storage;

import org.jspecify.annotations.NullMarked;
