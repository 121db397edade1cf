/** The pooled direct buffers in which large values travel between sockets and files. */
@NullMarked
package dev.stagewrite.store.chunk;

import org.jspecify.annotations.NullMarked;
