package dev.stagewrite.planner.assignment;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.BoundOperator;
import dev.stagewrite.sql.analysis.BoundType;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.TextSpan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds, in a query's bound plan, the stored values that it passes on, and how it uses them. */
final class OriginTracer {
  /**
   * The start of the JSON path to which DuckDB binds {@code a.b}, {@code a['b']} or {@code a[1]}.
   */
  private static final Pattern SUBSCRIPT_PATTERN = Pattern.compile("\\$(\\.\"|\\[)");

  private final Map<String, List<Column>> inputs;
  private final Set<TextSpan> castSpans;
  private final Map<Integer, List<Set<Origin>>> columnsByCte = new HashMap<>();
  private final List<Set<Origin>> comparedOrigins = new ArrayList<>();
  private final List<Set<Origin>> equatedOrigins = new ArrayList<>();
  private final Set<Origin> containerOrigins = new HashSet<>();
  private final Set<Origin> subscriptedOrigins = new HashSet<>();
  private final Set<Origin> textOperandOrigins = new HashSet<>();
  private final Set<Origin> operandOrigins = new HashSet<>();
  private final Set<Origin> formattedOrigins = new HashSet<>();
  private final Set<Origin> documentOrigins = new HashSet<>();
  private final Set<Origin> nullTestedOrigins = new HashSet<>();
  private final List<Set<Origin>> resultOrigins;

  /** Traces {@code original}, which must bind. */
  OriginTracer(AnalysisContext original) {
    AnalysisContext query = CastMarkers.markCasts(original);
    inputs = query.getInputs();
    castSpans =
        query.findNodes(SqlExpression.Cast.class).stream()
            .map(query::getSpan)
            .filter(TextSpan::isKnown)
            .collect(Collectors.toSet());
    resultOrigins = traceOperator(query.getPlan().getRoot());
  }

  /** Returns the origins of the result column at {@code index}. */
  Set<Origin> getResultOrigins(int index) {
    return index < resultOrigins.size() ? resultOrigins.get(index) : Set.of();
  }

  /** Returns each group of values that is tested for equality, or converted to one type. */
  List<Set<Origin>> getComparedOrigins() {
    return comparedOrigins;
  }

  /** Returns those of {@link #getComparedOrigins} that are tested for equality. */
  List<Set<Origin>> getEquatedOrigins() {
    return equatedOrigins;
  }

  /** Returns the structs and lists of which the query reads a field or an element. */
  Set<Origin> getContainerOrigins() {
    return containerOrigins;
  }

  /** Returns the JSON values of which the query reads a part with a dot or a subscript. */
  Set<Origin> getSubscriptedOrigins() {
    return subscriptedOrigins;
  }

  /** Returns the values that are converted to text, or are keys of groups or partitions. */
  Set<Origin> getTextOperandOrigins() {
    return textOperandOrigins;
  }

  int getResultCount() {
    return resultOrigins.size();
  }

  /**
   * Returns the values whose type affects a computed value or an order, other than by their text.
   */
  Set<Origin> getOperandOrigins() {
    return operandOrigins;
  }

  /** Returns the values that a cast, a concatenation or another call converts to text. */
  Set<Origin> getFormattedOrigins() {
    return formattedOrigins;
  }

  /** Returns the structs and lists that are converted to JSON, as the operator ->> does. */
  Set<Origin> getDocumentOrigins() {
    return documentOrigins;
  }

  /** Returns the operands of IS NULL and IS NOT NULL. */
  Set<Origin> getNullTestedOrigins() {
    return nullTestedOrigins;
  }

  private List<Set<Origin>> traceOperator(BoundOperator operator) {
    List<List<Set<Origin>>> sides = new ArrayList<>();
    for (BoundOperator child : operator.inputs()) {
      sides.add(traceOperator(child));
      if (operator.detail() instanceof BoundOperator.CteDefinition cte) {
        columnsByCte.putIfAbsent(cte.index(), sides.get(0));
      }
    }
    List<Set<Origin>> row = sides.stream().flatMap(List::stream).toList();
    List<Set<Origin>> values = traceExpressions(operator.expressions(), row);
    return switch (operator.kind()) {
      case LOGICAL_GET -> traceScan((BoundOperator.TableScan) operator.detail(), row);
      case LOGICAL_PROJECTION -> values;
      case LOGICAL_AGGREGATE_AND_GROUP_BY ->
          concatColumns(traceKeys(operator.detail().listExpressions(), row), values);
      case LOGICAL_WINDOW, LOGICAL_UNNEST -> concatColumns(row, values);
      case LOGICAL_ANY_JOIN, LOGICAL_ASOF_JOIN, LOGICAL_COMPARISON_JOIN, LOGICAL_DELIM_JOIN ->
          traceJoin((BoundOperator.JoinDetail) operator.detail(), sides, row);
      case LOGICAL_UNION, LOGICAL_RECURSIVE_CTE -> combineBranches(sides);
      case LOGICAL_EXCEPT, LOGICAL_INTERSECT -> {
        List<Set<Origin>> columns = combineBranches(sides);
        equatedOrigins.addAll(columns);
        yield columns;
      }
      case LOGICAL_MATERIALIZED_CTE -> sides.get(1);
      case LOGICAL_CTE_REF ->
          columnsByCte.getOrDefault(
              ((BoundOperator.CteScan) operator.detail()).cteIndex(), List.of());
      case LOGICAL_DUMMY_SCAN -> List.of(Set.of());
      case LOGICAL_EXPRESSION_GET -> traceRows((BoundOperator.ValueRows) operator.detail(), values);
      // Only a projection reads this, and it takes its columns as computed.
      case LOGICAL_PIVOT -> List.of();
      case LOGICAL_ORDER_BY, LOGICAL_TOP_N -> {
        values.forEach(operandOrigins::addAll);
        yield row;
      }
      default -> {
        addOperands(operator.detail().listExpressions(), row);
        yield row;
      }
    };
  }

  private List<Set<Origin>> traceScan(BoundOperator.TableScan scan, List<Set<Origin>> arguments) {
    List<Column> columns = inputs.get(scan.tableName());
    List<Set<Origin>> result = new ArrayList<>();
    for (int index : scan.columnIndexes().isEmpty() ? List.of(-1) : scan.columnIndexes()) {
      boolean isText = index >= 0 && scan.types().get(index).isText();
      if (columns != null && index >= 0) {
        List<String> path = Origin.appendName(List.of(scan.tableName()), columns.get(index).name());
        result.add(Set.of(new Origin(Origin.Kind.STORED, path, List.of(), isText)));
      } else if (scan.functionName().equals("unnest") && index == 0 && !arguments.isEmpty()) {
        result.add(extractField(arguments.get(0), Origin.ELEMENT, scan.types().get(0)));
      } else {
        result.add(Set.of(Origin.of(Origin.Kind.COMPUTED, isText)));
      }
    }
    // A lateral table function passes on the outer values, which follow its argument.
    return concatColumns(result, arguments.stream().skip(1).toList());
  }

  /** The constants and casts of a VALUES list count as computed. */
  private List<Set<Origin>> traceRows(BoundOperator.ValueRows detail, List<Set<Origin>> values) {
    if (values.stream().flatMap(Set::stream).noneMatch(Origin::isStored)) {
      return List.of();
    }
    List<List<Set<Origin>>> rows = new ArrayList<>();
    for (int start = 0; start < values.size(); start += detail.columnCount()) {
      rows.add(values.subList(start, start + detail.columnCount()));
    }
    return combineBranches(rows).stream().map(Origin::keepOnlyStored).toList();
  }

  private List<Set<Origin>> traceJoin(
      BoundOperator.JoinDetail join, List<List<Set<Origin>>> sides, List<Set<Origin>> row) {
    for (BoundOperator.JoinCondition condition : join.conditions()) {
      if (condition.comparison() == null) {
        traceExpressions(condition.operands(), row);
        continue;
      }
      List<Set<Origin>> operands =
          List.of(
              traceExpression(condition.operands().get(0), sides.get(0)),
              traceExpression(condition.operands().get(1), sides.get(1)));
      if (condition.comparison().name().matches(".*(LESS|GREATER).*")) {
        operands.forEach(operandOrigins::addAll);
      } else {
        equatedOrigins.add(Origin.markKeys(compareValues(operands), operands));
      }
    }
    List<Set<Origin>> left = selectColumns(sides.get(0), join.outputIndexes().get(0));
    List<Set<Origin>> right = selectColumns(sides.get(1), join.outputIndexes().get(1));
    return switch (join.type()) {
      case SEMI, ANTI -> left;
      case RIGHT_SEMI, RIGHT_ANTI -> right;
      case MARK -> concatColumns(left, List.of(Set.of()));
      default -> concatColumns(left, right);
    };
  }

  private static List<Set<Origin>> selectColumns(List<Set<Origin>> row, List<Integer> indexes) {
    return indexes.isEmpty()
        ? row
        : indexes.stream()
            .map(index -> index < row.size() ? row.get(index) : Set.<Origin>of())
            .toList();
  }

  private List<Set<Origin>> combineBranches(List<List<Set<Origin>>> branches) {
    List<Set<Origin>> columns = new ArrayList<>();
    while (branches.stream().allMatch(branch -> columns.size() < branch.size())) {
      columns.add(
          compareValues(branches.stream().map(branch -> branch.get(columns.size())).toList()));
    }
    return columns;
  }

  private static List<Set<Origin>> concatColumns(List<Set<Origin>> left, List<Set<Origin>> right) {
    return Stream.concat(left.stream(), right.stream()).toList();
  }

  private List<Set<Origin>> traceExpressions(
      List<BoundExpression> expressions, List<Set<Origin>> row) {
    List<Set<Origin>> values = new ArrayList<>();
    for (BoundExpression expression : expressions) {
      values.add(traceExpression(expression, row));
    }
    return values;
  }

  private List<Set<Origin>> traceKeys(List<BoundExpression> keys, List<Set<Origin>> row) {
    List<Set<Origin>> values = traceExpressions(keys, row);
    values.forEach(textOperandOrigins::addAll);
    return values;
  }

  private void addOperands(List<BoundExpression> expressions, List<Set<Origin>> row) {
    traceExpressions(expressions, row).forEach(operandOrigins::addAll);
  }

  private Set<Origin> traceExpression(BoundExpression node, List<Set<Origin>> row) {
    if (node.form() instanceof BoundExpression.Reference reference) {
      return reference.index() < row.size() ? row.get(reference.index()) : describeComputed(node);
    }
    if (node.form() instanceof BoundExpression.UnresolvedReference reference) {
      // Its operator is the scan of a lateral join's outer values, which is the only input.
      return reference.index() < row.size() ? row.get(reference.index()) : describeComputed(node);
    }
    if (node.isConstant() || node.isCall("error")) {
      return node.getConstantText().isEmpty()
          ? Set.of()
          : Set.of(Origin.of(Origin.Kind.LITERAL, node.type().isText()));
    }
    Optional<BoundExpression> markedCast = CastMarkers.findMarkedCast(node);
    if (markedCast.isPresent()) {
      return traceExplicitCast(markedCast.get(), row);
    }
    if (node.form() instanceof BoundExpression.WindowCall window) {
      addOperands(window.orderKeys(), row);
      addOperands(window.argumentOrderKeys(), row);
      traceKeys(window.partitionKeys(), row);
      addOperands(window.frameBounds(), row);
      traceExpressions(window.filters(), row);
    } else if (node.form() instanceof BoundExpression.AggregateCall aggregate) {
      addOperands(aggregate.orderKeys(), row);
      traceExpressions(aggregate.filters(), row);
    }
    if (node.isCall(TracedFunctions.MAPPING_OR_FILTERING)
        && node.getOperand(1).isConstruct("LAMBDA")
        && !node.getOperand(0).type().children().isEmpty()) {
      return traceLambdaCall(node, row);
    }
    // The references in the body of a lambda are its parameters.
    List<BoundExpression> operands =
        node.isConstruct("LAMBDA")
            ? node.operands().subList(1, node.operands().size())
            : node.operands();
    return traceCall(node, traceExpressions(operands, row));
  }

  /** {@code cast} is the operand itself if that has the cast's type. */
  private Set<Origin> traceExplicitCast(BoundExpression cast, List<Set<Origin>> row) {
    if (cast.isCast()) {
      return traceCast(cast, traceExpression(cast.getOperand(0), row), /* isImplicit= */ false);
    }
    return traceExpression(cast, row).stream().map(Origin::confirmType).collect(Collectors.toSet());
  }

  private Set<Origin> traceCast(BoundExpression cast, Set<Origin> origins, boolean isImplicit) {
    BoundType source = cast.getOperand(0).type();
    if (cast.type().alias().equals("JSON") && !source.children().isEmpty()) {
      documentOrigins.addAll(origins);
    } else if (isImplicit) {
      return origins.stream()
          .map(origin -> origin.convertType(source, cast.type()))
          .collect(Collectors.toSet());
    } else if (isTextCast(cast) && !origins.isEmpty()) {
      formattedOrigins.addAll(origins);
      return origins.stream().map(Origin::formatAsText).collect(Collectors.toSet());
    } else {
      operandOrigins.addAll(origins);
    }
    return describeComputed(cast);
  }

  /** The body reads its parameters in reverse order, and then the operands after the lambda. */
  private Set<Origin> traceLambdaCall(BoundExpression call, List<Set<Origin>> row) {
    Set<Origin> list = traceExpression(call.getOperand(0), row);
    BoundExpression body = call.getOperand(1).getOperand(0);
    List<Set<Origin>> frame =
        new ArrayList<>(List.of(extractElement(list, call.getOperand(0).type())));
    frame.addAll(traceExpressions(call.operands().subList(2, call.operands().size()), row));
    if (findLastReference(body) >= frame.size()) {
      frame.add(0, Set.of(Origin.of(Origin.Kind.COMPUTED, /* isText= */ false)));
    }
    Set<Origin> values = traceExpression(body, frame);
    if (call.isCall(TracedFunctions.MAPPING)) {
      return nestInField(values, Origin.ELEMENT);
    }
    operandOrigins.addAll(values);
    return nestInField(extractElement(list, call.type()), Origin.ELEMENT);
  }

  /** Returns the largest index that {@code node} reads outside the bodies of its lambdas. */
  private static int findLastReference(BoundExpression node) {
    if (node.form() instanceof BoundExpression.Reference reference) {
      return reference.index();
    }
    return node.operands().stream()
        .skip(node.isConstruct("LAMBDA") ? 1 : 0)
        .mapToInt(OriginTracer::findLastReference)
        .max()
        .orElse(-1);
  }

  /** Returns empty unless {@code call} passes on parts of its first operand, which is nested. */
  private Optional<Set<Origin>> traceNestedCall(BoundExpression call, List<Set<Origin>> operands) {
    BoundType type = call.getOperand(0).type();
    if (call.isCall("struct_(insert|update|concat)") && call.type().hasId("STRUCT")) {
      return Optional.of(traceStructCall(call, operands));
    }
    if (!type.hasId("LIST", "ARRAY", "MAP")) {
      return Optional.empty();
    }
    if (call.isCall("\\|\\||(list|array|map)_(con)?cat")) {
      return Optional.of(
          nestInField(
              compareValues(operands.stream().map(list -> extractElement(list, type)).toList()),
              Origin.ELEMENT));
    }
    if (call.isCall("(list|array)_zip|map_(from_)?entries")) {
      return Optional.of(nestInField(traceEntries(call, operands), Origin.ELEMENT));
    }
    boolean isSelection =
        call.isCall("((list|array)_)?aggr(egate)?")
            && call.getOperand(1).getConstantText().matches(TracedFunctions.SELECTING_OR_COMPARING);
    boolean isSorted = call.isCall("(list|array)_((reverse_)?sort|distinct|intersect)");
    if (!isSelection && !isSorted && !call.isCall(TracedFunctions.ELEMENT_PRESERVING)) {
      return Optional.empty();
    }
    Set<Origin> elements = extractElement(operands.get(0), type);
    operands.stream().skip(1).forEach(operandOrigins::addAll);
    if (isSorted
        || (isSelection
            && call.getOperand(1).getConstantText().matches(TracedFunctions.COMPARING))) {
      operandOrigins.addAll(elements);
    }
    if (isSelection || call.isCall("flatten")) {
      return Optional.of(elements);
    }
    return Optional.of(
        call.type().children().isEmpty()
            ? describeComputed(call)
            : nestInField(elements, Origin.ELEMENT));
  }

  /** Returns the origins of an element of {@code call}, which builds or reads a list of structs. */
  private Set<Origin> traceEntries(BoundExpression call, List<Set<Origin>> operands) {
    Set<Origin> elements = extractElement(operands.get(0), call.getOperand(0).type());
    if (call.isCall("map_entries")) {
      return nestInField(elements, "value");
    }
    if (call.isCall("map_from_entries")) {
      BoundType entry = call.getOperand(0).type().children().get(0).type();
      if (entry.children().size() != 2) {
        return Set.of();
      }
      operandOrigins.addAll(
          extractField(
              elements, TupleFields.getChildName(entry, 0), entry.children().get(0).type()));
      return extractField(
          elements, TupleFields.getChildName(entry, 1), entry.children().get(1).type());
    }
    Set<Origin> origins = new HashSet<>();
    for (int index = 0; index < operands.size(); index++) {
      BoundType list = call.getOperand(index).type();
      if (!list.children().isEmpty()) {
        origins.addAll(
            nestInField(
                extractElement(operands.get(index), list),
                TupleFields.getChildName(call.type().children().get(0).type(), index)));
      }
    }
    return origins;
  }

  /** Each field comes from the last operand that has it, or that is named like it. */
  private Set<Origin> traceStructCall(BoundExpression call, List<Set<Origin>> operands) {
    Set<Origin> origins = new HashSet<>();
    for (BoundType.Field field : call.type().children()) {
      for (int index = operands.size() - 1; index >= 0; index--) {
        BoundExpression operand = call.getOperand(index);
        boolean isStruct = index == 0 || call.isCall("struct_concat");
        if (isStruct
            ? TupleFields.hasPosition(operand.type(), List.of(SqlTypes.foldName(field.name())))
            : SqlTypes.isSameName(operand.alias(), field.name())) {
          Set<Origin> values = operands.get(index);
          origins.addAll(
              nestInField(
                  isStruct ? extractField(values, field.name(), field.type()) : values,
                  field.name()));
          break;
        }
      }
    }
    return origins;
  }

  /** Returns the origins of the elements of a list, or of the values of a map. */
  private Set<Origin> extractElement(Set<Origin> origins, BoundType collection) {
    BoundType element = collection.children().get(0).type();
    return extractField(
        origins,
        Origin.ELEMENT,
        collection.hasId("MAP") ? element.children().get(1).type() : element);
  }

  private static Set<Origin> nestInField(Set<Origin> origins, String name) {
    return origins.stream().map(origin -> origin.nestInField(name)).collect(Collectors.toSet());
  }

  private Set<Origin> traceCall(BoundExpression node, List<Set<Origin>> operands) {
    if (node.isConstruct("OPERATOR_TRY")) {
      return operands.get(0);
    }
    Optional<Set<Origin>> parts =
        operands.isEmpty() ? Optional.empty() : traceNestedCall(node, operands);
    if (parts.isPresent()) {
      return parts.get();
    }
    if (node.isCast()) {
      return traceCast(node, operands.get(0), isImplicitCast(node));
    }
    if (node.isCall("json_extract")
        && SUBSCRIPT_PATTERN.matcher(node.getOperand(1).getConstantText()).lookingAt()) {
      subscriptedOrigins.addAll(operands.get(0));
    }
    if (node.isCall("greatest|least")) {
      Set<Origin> origins = compareValues(operands);
      operandOrigins.addAll(origins);
      return origins;
    }
    if (node.isCall("map") && operands.size() == 2) {
      operandOrigins.addAll(operands.get(0));
      return operands.get(1);
    }
    if (node.isConstruct("CASE_EXPR") || node.isConstruct("OPERATOR_COALESCE")) {
      return traceChoice(node, operands);
    }
    if (node.isCall(TracedFunctions.SELECTING_OR_COMPARING) && !operands.isEmpty()) {
      operands.stream()
          .skip(node.isCall(TracedFunctions.COMPARING) ? 0 : 1)
          .forEach(operandOrigins::addAll);
      return operands.get(0);
    }
    if (node.isConstruct("BOUND_UNNEST") || node.isCall(TracedFunctions.EXTRACTING)) {
      Optional<String> name = findExtractedName(node);
      if (name.isPresent()) {
        operands.stream().skip(1).forEach(operandOrigins::addAll);
        // An origin in no child of the container would vanish, and its later uses with it.
        operands.get(0).stream()
            .filter(
                origin -> !TupleFields.hasPosition(node.getOperand(0).type(), origin.position()))
            .forEach(operandOrigins::add);
        return extractField(operands.get(0), name.get(), node.type());
      }
    }
    if (node.isCall("struct_pack|row|list_value|array_value|unpivot_list|list|array_agg")) {
      Set<Origin> origins = new HashSet<>();
      for (int index = 0; index < operands.size(); index++) {
        String name = TupleFields.getChildName(node.type(), index);
        origins.addAll(nestInField(operands.get(index), name));
      }
      return origins;
    }
    if (node.isCall(TracedFunctions.EQUALITY)
        || node.isConstruct("COMPARE_IN")
        || node.isConstruct("COMPARE_NOT_IN")) {
      boolean dependsOnDigits =
          node.operands().stream().filter(OriginTracer::mayHaveDigits).count() > 1;
      equatedOrigins.add(
          Origin.markKeys(compareValues(operands), operands).stream()
              .filter(origin -> dependsOnDigits || !origin.hasFormattedText())
              .collect(Collectors.toSet()));
    } else if (node.isCall("count")) {
      operands.forEach(textOperandOrigins::addAll);
    } else if (node.isConstruct("OPERATOR_IS_NULL") || node.isConstruct("OPERATOR_IS_NOT_NULL")) {
      operands.forEach(nullTestedOrigins::addAll);
    } else {
      Set<Origin> origins = new HashSet<>(describeComputed(node));
      for (int index = 0; index < operands.size(); index++) {
        boolean isFormatted = !node.form().name().isEmpty() && isTextCast(node.getOperand(index));
        (isFormatted ? formattedOrigins : operandOrigins).addAll(operands.get(index));
        if (node.isCall(TracedFunctions.CONCATENATING) && node.type().isText()) {
          operands.get(index).forEach(origin -> origins.add(origin.concatenateText(isFormatted)));
        }
      }
      return origins;
    }
    return describeComputed(node);
  }

  /** A constant without digits equals no spelling of a number. */
  private static boolean mayHaveDigits(BoundExpression node) {
    BoundExpression value = isTextCast(node) ? node.getOperand(0) : node;
    return !value.isConstant() || value.getConstantText().chars().anyMatch(Character::isDigit);
  }

  private static boolean isTextCast(BoundExpression node) {
    return node.isCast() && node.type().isText();
  }

  /** Returns the name of the child of its first operand that {@code extraction} returns. */
  private static Optional<String> findExtractedName(BoundExpression extraction) {
    BoundType container = extraction.getOperand(0).type();
    if (!container.hasId("STRUCT", "TUPLE")) {
      return container.children().isEmpty() ? Optional.empty() : Optional.of(Origin.ELEMENT);
    }
    if (extraction.operands().size() != 2) {
      return Optional.empty();
    }
    BoundExpression key = extraction.getOperand(1);
    String text = (key.isCast() ? key.getOperand(0) : key).getConstantText();
    if (key.type().isText()) {
      return Optional.of(text).filter(name -> container.hasId("STRUCT") && !name.isEmpty());
    }
    return text.matches("\\d+")
        ? Optional.of(TupleFields.getChildName(container, Integer.parseInt(text) - 1))
        : Optional.empty();
  }

  /** An implicit cast has the location of its operand, which may be an explicit cast. */
  private boolean isImplicitCast(BoundExpression cast) {
    return !castSpans.contains(cast.span()) || cast.span().equals(cast.getOperand(0).span());
  }

  private Set<Origin> traceChoice(BoundExpression node, List<Set<Origin>> operands) {
    List<Set<Origin>> branches = new ArrayList<>();
    for (int index = 0; index < operands.size(); index++) {
      if (node.isConstruct("CASE_EXPR") && index % 2 == 0 && index + 1 < operands.size()) {
        operandOrigins.addAll(operands.get(index));
      } else {
        branches.add(operands.get(index));
      }
    }
    return compareValues(branches);
  }

  private Set<Origin> compareValues(List<Set<Origin>> values) {
    Set<Origin> origins = values.stream().flatMap(Set::stream).collect(Collectors.toSet());
    comparedOrigins.add(origins);
    return origins;
  }

  private Set<Origin> extractField(Set<Origin> origins, String name, BoundType type) {
    origins.stream().filter(origin -> origin.position().isEmpty()).forEach(containerOrigins::add);
    return origins.stream()
        .flatMap(origin -> origin.findInField(name, type.isText()).stream())
        .collect(Collectors.toSet());
  }

  private static Set<Origin> describeComputed(BoundExpression node) {
    return Set.of(Origin.of(Origin.Kind.COMPUTED, node.type().isText()));
  }
}
