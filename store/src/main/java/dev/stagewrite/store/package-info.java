/** The bundled S3 service. */
@NullMarked
package dev.stagewrite.store;

import org.jspecify.annotations.NullMarked;
