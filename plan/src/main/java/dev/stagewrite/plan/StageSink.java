package dev.stagewrite.plan;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** Where the result of a query stage goes. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = TableSink.class, name = "table"),
  @JsonSubTypes.Type(value = ExchangeSink.class, name = "exchange"),
  @JsonSubTypes.Type(value = RemovalSink.class, name = "removal"),
  @JsonSubTypes.Type(value = PositionSink.class, name = "positions"),
  @JsonSubTypes.Type(value = StateSink.class, name = "state")
})
public sealed interface StageSink
    permits TableSink, ExchangeSink, RemovalSink, PositionSink, StateSink {}
