package dev.stagewrite.query.plan;

/** The data files of the job's table. */
public record TableSink() implements StageSink {}
