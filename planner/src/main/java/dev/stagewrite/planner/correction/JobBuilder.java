package dev.stagewrite.planner.correction;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.Rewrite;
import dev.stagewrite.core.job.StageDefinition;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.engine.EngineVersion;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageChecker;
import dev.stagewrite.plan.StagePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Appends stages, inputs and attachments to the definition of a query's job. */
final class JobBuilder {
  private final JobDefinition query;
  private final QueryPlan plan;
  private final List<StagePlan> plans;
  private final List<StageDefinition> definitions;
  private final Map<String, PinnedInput> inputs = new TreeMap<>();
  private final Map<String, Payload> attachments;

  JobBuilder(JobDefinition query) {
    this.query = query;
    this.plan = QueryPlan.parsePlan(query.producer());
    this.plans = new ArrayList<>(plan.stages());
    this.definitions = new ArrayList<>(query.stages());
    this.attachments = new TreeMap<>(query.attachments());
    plan.inputs().forEach(this::putInput);
  }

  SizingSettings getSizing() {
    return plan.sizing();
  }

  /** Returns the stages so far, which the caller may replace. */
  List<StagePlan> getPlans() {
    return plans;
  }

  /** Keeps only the query's schema, settings and properties. */
  JobBuilder removeStages() {
    plans.clear();
    definitions.clear();
    return this;
  }

  /** Returns the stage that the consumers of {@code producerStage} depend on. */
  int getLastStage(int producerStage) {
    return producerStage + (plan.withStages(plans).hasMergeStage(producerStage) ? 1 : 0);
  }

  List<Integer> listPublishedStages() {
    return IntStream.range(0, definitions.size())
        .filter(index -> definitions.get(index).isPublished())
        .boxed()
        .toList();
  }

  void addStage(StagePlan stage, StageDefinition definition) {
    plans.add(stage);
    definitions.add(definition);
  }

  void putInput(PinnedInput input) {
    inputs.put(input.name(), input);
  }

  void putAttachments(Map<String, Payload> payloads) {
    attachments.putAll(payloads);
  }

  JobDefinition buildDefinition() {
    return buildDefinition(query.mode(), query.rewrite());
  }

  JobDefinition buildDefinition(WriteMode mode, @Nullable Rewrite rewrite) {
    StageChecker.checkPlan(plans);
    ObjectNode producer = Json.MAPPER.valueToTree(plan.withStages(plans));
    producer
        .put("engineVersion", EngineVersion.CURRENT)
        .set("inputs", Json.MAPPER.valueToTree(inputs.values()));
    return new JobDefinition(
        mode,
        query.definition(),
        query.readsTable(),
        true,
        definitions,
        producer,
        attachments,
        query.properties(),
        rewrite);
  }
}
