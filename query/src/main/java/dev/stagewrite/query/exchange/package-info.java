/**
 * The hash exchange of key-local queries, which passes rows from map batches to reducers through
 * the store.
 */
@NullMarked
package dev.stagewrite.query.exchange;

import org.jspecify.annotations.NullMarked;
