/** The key-value interface between the S3 API and storage. */
@NullMarked
package dev.stagewrite.store.backend;

import org.jspecify.annotations.NullMarked;
