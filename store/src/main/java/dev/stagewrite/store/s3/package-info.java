/** The S3 API on a key-value store. */
@NullMarked
package dev.stagewrite.store.s3;

import org.jspecify.annotations.NullMarked;
