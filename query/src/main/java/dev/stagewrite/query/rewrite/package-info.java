/** Rewrite rules, and the tools with which they change a syntax tree. */
@NullMarked
package dev.stagewrite.query.rewrite;

import org.jspecify.annotations.NullMarked;
