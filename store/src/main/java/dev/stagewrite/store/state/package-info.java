/** The replicated state of one group: entries, inline values, body references and sessions. */
@NullMarked
package dev.stagewrite.store.state;

import org.jspecify.annotations.NullMarked;
