package dev.stagewrite.sql.statement;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody;
import dev.stagewrite.sql.syntax.SqlExpression;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A SQL macro: an expression in which arguments replace parameters. It is expanded in the text, so
 * that the rewrite rules see it and no worker needs its definition.
 *
 * @param parameters the folded names, in order
 * @param body has the marks of {@link SimpleCases}, as do the {@code defaults}
 */
public record Macro(
    List<String> parameters, Map<String, SqlExpression> defaults, SqlExpression body) {
  private static final String MARKER_PREFIX = "stagewrite_argument_";

  /** Parses {@code (parameters) AS expression}. {@code finder} returns the macros that it calls. */
  public static Macro parse(
      Engine engine, String definition, Function<QualifiedName, Optional<Macro>> finder) {
    ClauseParser parser = new ClauseParser(engine, SimpleCases::markCases);
    Function<TokenReader, SqlExpression> parseExpression =
        reader -> {
          String sql = "SELECT (" + reader.readText() + ")";
          String expanded =
              SelectStatement.parse(
                      engine, expandCalls(engine, sql, parser.parseQuery(sql), finder))
                  .sql();
          return parser.parseExpression(new TokenReader(expanded.substring("SELECT ".length())));
        };
    TokenReader reader = new TokenReader(definition);
    List<String> parameters = new ArrayList<>();
    Map<String, SqlExpression> defaults = new HashMap<>();
    for (TokenReader parameter : reader.readParentheses().readElements()) {
      String name = SqlTypes.foldName(parameter.readName());
      parameters.add(name);
      if (parameter.skipPhrase(": =")) {
        defaults.put(name, parseExpression.apply(parameter));
      } else if (!parameter.isAtEnd()) {
        throw parameter.createFailure("a parameter without a type");
      }
    }
    reader.requirePhrase("AS");
    SqlExpression body = reader.isAt("TABLE") ? null : parseExpression.apply(reader);
    if (body == null
        || body.hasNode(Query.class)
        || defaults.values().stream().anyMatch(value -> value.hasNode(Query.class))) {
      throw StagewriteException.ofInvalidInput(
          "A macro must be an expression without a subquery. Store a query as a view");
    }
    return new Macro(parameters, defaults, body);
  }

  /** Refuses a body with an unknown function, or with a name that is no parameter. */
  public void checkBody(Engine engine) {
    // The parser leaves x in x.upper() among the qualifiers of the function.
    if (body.hasNode(
        SqlExpression.Call.class,
        call ->
            call.path().size() > 1 && parameters.contains(SqlTypes.foldName(call.path().get(0))))) {
      throw StagewriteException.ofInvalidInput(
          "A macro must pass its parameter as in upper(x), and not as in x.upper()");
    }
    if (defaults.values().stream()
        .anyMatch(value -> value.hasNode(SqlExpression.ColumnReference.class))) {
      throw StagewriteException.ofInvalidInput(
          "The default of a macro's parameter must be a constant");
    }
    SelectStatement.checkSandbox(body);
    defaults.values().forEach(SelectStatement::checkSandbox);
    // The engine is reused for other users.
    engine.execute(
        "CREATE OR REPLACE TEMPORARY MACRO stagewrite_macro(%s) AS %s\n; DROP MACRO stagewrite_macro"
            .formatted(
                parameters.stream().map(Sql::quoteIdentifier).collect(Collectors.joining(", ")),
                SimpleCases.formatExpression(engine, body)));
  }

  /**
   * Returns {@code sql}, whose tree is {@code query}, without calls of the macros of {@code
   * finder}.
   */
  static String expandCalls(
      Engine engine, String sql, Query query, Function<QualifiedName, Optional<Macro>> finder) {
    Set<String> keyFunctions = listKeyFunctions(query);
    List<DottedName> names = MacroCalls.listCalls(SqlLexer.listTokens(sql), query);
    String expanded = sql;
    // From the end, so that earlier offsets stay valid and the arguments are expanded first.
    for (int index = names.size() - 1; index >= 0; index--) {
      DottedName name = names.get(index);
      QualifiedName qualifiedName = QualifiedName.of(name.names());
      Optional<Macro> macro = finder.apply(qualifiedName);
      if (macro.isPresent()) {
        expanded =
            macro
                .get()
                .expandCall(
                    engine,
                    expanded,
                    name,
                    keyFunctions.contains(SqlTypes.foldName(qualifiedName.getName())));
      }
    }
    return expanded;
  }

  /** Returns the names of the functions in the keys of a sort or a grouping. */
  private static Set<String> listKeyFunctions(Query query) {
    return Stream.concat(
            query.findNodes(Query.class).stream().flatMap(node -> node.listSortKeys().stream()),
            query.findNodes(QueryBody.Select.class).stream()
                .flatMap(select -> select.groupBy().keys().stream()))
        .flatMap(
            key ->
                key.findOwnNodes(SqlExpression.Call.class).stream()
                    .filter(call -> call.equals(key) || !Expressions.readsColumn(key)))
        .map(SqlExpression.Call::getName)
        .collect(Collectors.toSet());
  }

  /** Errors have only the macro's name, because the read token must not see the arguments. */
  private String expandCall(Engine engine, String sql, DottedName name, boolean mayBeKey) {
    List<Token> tokens = SqlLexer.listTokens(sql);
    List<Token> rest = tokens.subList(name.getEndIndex(), tokens.size());
    Token last = new TokenReader(sql, rest).findClosingParenthesis();
    String text = sql.substring(name.getFirst().start(), last.end());
    String macroName = String.join(".", name.getPath());
    if (!(new ClauseParser(engine).parseExpression(new TokenReader(text))
            instanceof SqlExpression.Call call)
        || call.isDistinct()
        || !call.orderKeys().isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "A call of macro %s must have only arguments", macroName);
    }
    Map<String, SqlExpression> arguments = bindArguments(call.arguments(), macroName);
    checkLambdas(arguments, macroName);
    SqlExpression expansion = replaceParameters(arguments);
    // In parentheses alone, a column would keep its name, a key that is an integer would be a
    // position, and IN would take the value for a list of one, or a subquery for its rows.
    boolean needsCall =
        expansion instanceof SqlExpression.ColumnReference
            || expansion instanceof SqlExpression.Subquery
            || (mayBeKey && expansion instanceof SqlExpression.Literal)
            || tokens.get(name.startIndex() - 1).matches("IN");
    return new TextEdits(sql)
        .replaceTokens(
            name.getFirst(),
            last,
            (needsCall ? " coalesce(" : "(")
                + formatBody(engine, call, new TokenReader(sql, rest), macroName)
                + ")")
        .applyEdits();
  }

  /**
   * Returns the body with the text of each argument of {@code call}, whose parentheses {@code
   * reader} is at. A tree would not tell which names of tables were quoted.
   */
  private String formatBody(
      Engine engine, SqlExpression.Call call, TokenReader reader, String macroName) {
    List<Item> markers = new ArrayList<>();
    Map<String, String> textsByMarker = new HashMap<>();
    for (TokenReader element : reader.readParentheses().readElements()) {
      String alias = call.arguments().get(markers.size()).alias();
      if (!alias.isEmpty()) {
        element.readName();
        if (!element.skipPhrase(": =")) {
          element.requirePhrase("= >");
        }
      }
      String marker = MARKER_PREFIX + markers.size();
      markers.add(new Item(alias, new SqlExpression.ColumnReference(marker)));
      textsByMarker.put(marker, "(" + element.readText() + ")");
    }
    String text =
        SimpleCases.formatExpression(engine, replaceParameters(bindArguments(markers, macroName)));
    TextEdits edits = new TextEdits(text);
    for (Token token : SqlLexer.listTokens(text)) {
      String argument = token.isName() ? textsByMarker.get(token.getName()) : null;
      if (argument != null) {
        edits.replaceTokens(token, token, argument);
      }
    }
    return edits.applyEdits();
  }

  private SqlExpression replaceParameters(Map<String, SqlExpression> arguments) {
    return NodeMapper.transformTree(
        body,
        node ->
            node instanceof SqlExpression.ColumnReference reference
                ? replaceParameter(reference, arguments)
                : node);
  }

  private Map<String, SqlExpression> bindArguments(List<Item> items, String macroName) {
    Map<String, SqlExpression> arguments = new HashMap<>();
    for (Item argument : items) {
      String name =
          argument.alias().isEmpty() && arguments.size() < parameters.size()
              ? parameters.get(arguments.size())
              : SqlTypes.foldName(argument.alias());
      arguments.merge(
          name,
          argument.expression(),
          (first, second) -> {
            throw createArgumentFailure(macroName);
          });
    }
    defaults.forEach(arguments::putIfAbsent);
    if (!arguments.keySet().equals(Set.copyOf(parameters))) {
      throw createArgumentFailure(macroName);
    }
    return arguments;
  }

  private StagewriteException createArgumentFailure(String macroName) {
    return StagewriteException.ofInvalidInput(
        "A call of macro %s must have one argument for each of the parameters %s",
        macroName, parameters);
  }

  /** A lambda of the body must hide neither a parameter nor a name in an argument. */
  private void checkLambdas(Map<String, SqlExpression> arguments, String macroName) {
    Set<String> names = new HashSet<>(parameters);
    arguments.values().forEach(argument -> names.addAll(listNames(argument)));
    for (SqlExpression.Lambda lambda : body.findNodes(SqlExpression.Lambda.class)) {
      if (lambda.hasKeyword() && !Collections.disjoint(names, listNames(lambda.parameters()))) {
        throw StagewriteException.ofInvalidInput(
            "In a call of macro %s, the lambda parameters %s would hide another name. Qualify the column, or rename them",
            macroName, listNames(lambda.parameters()));
      }
    }
  }

  private static List<String> listNames(SqlExpression expression) {
    return expression.findNodes(SqlExpression.ColumnReference.class).stream()
        .map(reference -> SqlTypes.foldName(reference.path().get(0)))
        .toList();
  }

  private static SqlExpression replaceParameter(
      SqlExpression.ColumnReference reference, Map<String, SqlExpression> arguments) {
    SqlExpression value = arguments.get(SqlTypes.foldName(reference.path().get(0)));
    if (value == null) {
      return reference;
    }
    for (String field : reference.path().subList(1, reference.path().size())) {
      value =
          new SqlExpression.Call(
              "struct_extract", List.of(value, SqlExpression.Literal.ofString(field)));
    }
    return value;
  }
}
