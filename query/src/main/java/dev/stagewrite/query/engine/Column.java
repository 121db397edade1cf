package dev.stagewrite.query.engine;

/** A column's name and DuckDB type. */
public record Column(String name, String type) {}
