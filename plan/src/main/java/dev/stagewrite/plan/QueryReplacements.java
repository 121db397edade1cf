package dev.stagewrite.plan;

import java.util.Map;
import java.util.stream.Stream;

/** A hint with other queries for a stage, whose views differ from those of its sources. */
public interface QueryReplacements {
  /** Returns the replacement of each of the stage's queries. */
  Map<String, String> replacements();

  /**
   * Returns whether each query of {@code stage} has a replaced one, with or without more around it.
   */
  default boolean appliesTo(StagePlan stage) {
    return Stream.concat(Stream.of(stage.sql()), Stream.ofNullable(stage.hints().unreducedSql()))
        .allMatch(sql -> replacements().keySet().stream().anyMatch(sql::contains));
  }

  /**
   * Returns {@code sql} over the other views. One query can contain another, so the longest
   * decides.
   */
  default String replaceQuery(String sql) {
    return replacements().entrySet().stream()
        .filter(entry -> sql.contains(entry.getKey()))
        .reduce((first, next) -> next.getKey().length() > first.getKey().length() ? next : first)
        .map(entry -> sql.replace(entry.getKey(), entry.getValue()))
        .orElse(sql);
  }
}
