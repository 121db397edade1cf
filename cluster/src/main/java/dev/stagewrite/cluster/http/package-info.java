/** The coordinator's HTTP server and client. */
@NullMarked
package dev.stagewrite.cluster.http;

import org.jspecify.annotations.NullMarked;
