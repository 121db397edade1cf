package dev.stagewrite.plan;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** Rows that the SQL of a query stage reads through a view. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = ScanSource.class, name = "scan"),
  @JsonSubTypes.Type(value = ExchangeSource.class, name = "exchange")
})
public sealed interface StageSource permits ScanSource, ExchangeSource {
  /** Returns the name of the view, which is unique in the stage. */
  String viewName();

  /** Returns how the rows reach the stage's batches. */
  ReadMode mode();
}
