/** The one ordered list of rewrite rules that all SQL of a user passes. See docs/engine.md. */
@NullMarked
package dev.stagewrite.sql.pipeline;

import org.jspecify.annotations.NullMarked;
