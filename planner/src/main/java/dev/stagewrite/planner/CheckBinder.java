package dev.stagewrite.planner;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.table.CheckScope;
import dev.stagewrite.core.table.StoredChecks;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.plan.Session;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.planner.source.TextSource;
import dev.stagewrite.sql.analysis.BoundQuery;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;

/** Refuses an invalid check before any batch runs; it would prevent the job from committing. */
final class CheckBinder {
  private CheckBinder() {}

  /** {@code scannedNames} are the inputs that the job's query reads, whose headers it proves. */
  static void bindChecks(
      QueryRequest request,
      Session session,
      Optional<TableHead> head,
      Schema schema,
      Map<String, InputSource> inputs,
      Set<String> scannedNames) {
    List<String> checks = new ArrayList<>(request.checks());
    checks.addAll(TableProperties.listChecks(head, request.properties(), request.mode()));
    TableMetadata metadata = head.map(TableHead::metadata).orElse(null);
    Map<String, InputSource> inputsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    inputsByName.putAll(inputs);
    for (String check : checks) {
      CheckScope storedScope = StoredChecks.findScope(metadata, check, request.toCheckScope());
      // A job that repeats the text of a stored check may mean its own names.
      boolean isStated =
          request.checks().contains(check) || request.properties().containsValue(check);
      CheckScope scope = isStated ? storedScope.addNames(request.toCheckScope()) : storedScope;
      try (Engine engine = session.openEngine(ScratchDirectory.chooseDefaultRoot(), 1)) {
        SelectStatement statement = SelectStatement.parse(engine, check);
        Map<String, List<Column>> schemas = new TreeMap<>();
        Map<String, InputSource> namedInputs = new HashMap<>();
        CheckNames.resolveNames(engine, statement.sql(), scope, request.mode())
            .forEach(
                (name, meaning) ->
                    schemas.put(
                        name,
                        switch (meaning) {
                          case RESULT, VERSION -> toColumns(schema);
                          case BASE -> toColumns(metadata == null ? schema : metadata.schema());
                          case INPUT -> {
                            InputSource input =
                                CheckNames.requireInput(
                                    name, Optional.ofNullable(inputsByName.get(name)));
                            namedInputs.put(name, input);
                            yield input.getColumns();
                          }
                        }));
        BoundQuery query = RewritePipeline.bindQuery(engine, statement, schemas);
        Map<String, Set<String>> columnsRead = query.findColumnsRead();
        namedInputs.forEach(
            (name, input) -> {
              input.checkColumns(columnsRead.getOrDefault(name, Set.of()));
              if (input instanceof TextSource text
                  && query.getScannedInputs().contains(name)
                  && scannedNames.stream().noneMatch(name::equalsIgnoreCase)) {
                text.checkHeader(names -> query.usesColumnNames(name, names), Set.of(), Set.of());
              }
            });
      } catch (StagewriteException e) {
        throw new StagewriteException(
            e.getCode(), "Cannot run the check '" + check.strip() + "': " + e.getMessage(), e);
      }
    }
  }

  private static List<Column> toColumns(Schema schema) {
    return PinnedInput.ofIceberg(PinnedInput.TABLE_NAME, schema, List.of()).columns();
  }
}
