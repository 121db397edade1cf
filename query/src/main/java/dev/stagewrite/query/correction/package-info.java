/** The query stages with which upserts, deletes and compactions replace single data files. */
@NullMarked
package dev.stagewrite.query.correction;

import org.jspecify.annotations.NullMarked;
