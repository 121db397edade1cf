/** The messages and interfaces between clients, coordinators and workers. */
@NullMarked
package dev.stagewrite.cluster.api;

import org.jspecify.annotations.NullMarked;
