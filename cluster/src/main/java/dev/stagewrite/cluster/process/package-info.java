/** Child JVMs in which users' SQL runs, so that a node survives their crash and can kill them. */
@NullMarked
package dev.stagewrite.cluster.process;

import org.jspecify.annotations.NullMarked;
