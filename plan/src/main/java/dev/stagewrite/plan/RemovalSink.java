package dev.stagewrite.plan;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;

/**
 * Makes the commit remove rows of the files in the batch's description, and ignores the stage's
 * SQL. The last of a file's deletes, if it has any, is the vector of the rows that the job matched.
 *
 * @param writesVectors whether a file that keeps a row gets a deletion vector of all its deletes.
 *     Any other file is removed, and another stage copies its remaining rows.
 */
@JsonIgnoreProperties("removesAllFiles") // Plans of format version 2 have it.
public record RemovalSink(@JsonSetter(nulls = Nulls.AS_EMPTY) boolean writesVectors)
    implements StageSink {
  /** The name of the input that is the base version of the job's table. */
  public static final String INPUT_NAME = "stagewrite_base";
}
