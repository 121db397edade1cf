/** A job's plan, state and fragment records: opening a job and staging its batches. */
@NullMarked
package dev.stagewrite.core.job;

import org.jspecify.annotations.NullMarked;
