/** The SQL functions that compute with exact fractions at run time. Every engine has them. */
@NullMarked
package dev.stagewrite.engine.fraction;

import org.jspecify.annotations.NullMarked;
