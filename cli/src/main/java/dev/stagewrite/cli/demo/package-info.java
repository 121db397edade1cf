/** The demo and its workload. */
@NullMarked
package dev.stagewrite.cli.demo;

import org.jspecify.annotations.NullMarked;
