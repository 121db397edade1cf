/** The steps of a script of statements that need an engine, and the changes that are not jobs. */
@NullMarked
package dev.stagewrite.query.statement;

import org.jspecify.annotations.NullMarked;
