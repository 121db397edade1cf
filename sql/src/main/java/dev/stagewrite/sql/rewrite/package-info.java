/** Rewrite rules, and the tools with which they change a syntax tree. */
@NullMarked
package dev.stagewrite.sql.rewrite;

import org.jspecify.annotations.NullMarked;
