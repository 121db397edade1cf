/** The rewrite rules that keep arithmetic on integers and decimals exact. See docs/money.md. */
@NullMarked
package dev.stagewrite.sql.arithmetic;

import org.jspecify.annotations.NullMarked;
