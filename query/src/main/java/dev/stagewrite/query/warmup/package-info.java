/** Sample jobs that make a new JVM load and compile the code of real ones. */
@NullMarked
package dev.stagewrite.query.warmup;

import org.jspecify.annotations.NullMarked;
