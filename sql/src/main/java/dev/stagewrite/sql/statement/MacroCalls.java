package dev.stagewrite.sql.statement;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.sql.syntax.InvalidInputs;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SyntaxPrinter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Expands the macros of a statement, after edits that keep its column names and its chained calls.
 */
public final class MacroCalls {
  private static final String MARKER = "stagewrite_item";

  /** The tokens that can follow a select item. */
  private static final String[] ITEM_TERMINATORS =
      ", ) ; FROM WHERE GROUP HAVING WINDOW QUALIFY USING ORDER LIMIT OFFSET FETCH UNION EXCEPT INTERSECT"
          .split(" ", -1);

  private final Function<String, Query> parser;
  private final Function<QualifiedName, Optional<Macro>> finder;

  /**
   * {@code parser} returns a tree with all nodes of a text, and {@code finder} the macro of a name.
   */
  public MacroCalls(
      Function<String, Query> parser, Function<QualifiedName, Optional<Macro>> finder) {
    this.parser = parser;
    this.finder = finder;
  }

  /** Returns {@code sql} without calls of macros, and with the same column names. */
  public String expandStatement(Engine engine, String sql) {
    Query query = parser.apply(sql);
    if (listCalls(SqlLexer.listTokens(sql), query).stream().noneMatch(this::mayBeMacro)) {
      return sql;
    }
    String prepared = unchainCalls(nameItems(engine, sql, query));
    return Macro.expandCalls(engine, prepared, parser.apply(prepared), finder);
  }

  private boolean mayBeMacro(DottedName name) {
    return isMacro(name.names()) || isMacro(List.of(name.getLast()));
  }

  /** Gives each select item that calls a macro its column's name as an alias. */
  private String nameItems(Engine engine, String sql, Query query) {
    List<Token> tokens = SqlLexer.listTokens(sql);
    Set<Integer> callIndexes =
        listCalls(tokens, query).stream()
            .filter(this::mayBeMacro)
            .map(DottedName::getEndIndex)
            .collect(Collectors.toSet());
    TextEdits edits = new TextEdits(sql);
    for (int endIndex : listItemEnds(tokens, callIndexes)) {
      Token last = tokens.get(endIndex - 1);
      tryParse(
              new TextEdits(sql)
                  .replaceTokens(last, last, last.text() + " AS " + MARKER + " ")
                  .applyEdits())
          .stream()
          .flatMap(marked -> marked.findNodes(Select.class).stream())
          .flatMap(select -> select.items().stream())
          .filter(
              item -> item.alias().equals(MARKER) && new Item(item.expression()).isUnnamedColumn())
          .findFirst()
          .map(
              item ->
                  Sql.quoteIdentifier(SyntaxPrinter.formatExpression(engine, item.expression())))
          .ifPresent(alias -> edits.replaceTokens(last, last, last.text() + " AS " + alias + " "));
    }
    return edits.applyEdits();
  }

  /**
   * Returns the index of each terminator with one of {@code callIndexes} between it and the start
   * of its list element.
   */
  private static List<Integer> listItemEnds(List<Token> tokens, Set<Integer> callIndexes) {
    List<Integer> endIndexes = new ArrayList<>();
    // Whether the current element of each open bracket has a call.
    Deque<Boolean> hasCall = new ArrayDeque<>(List.of(false));
    for (int index = 0; index <= tokens.size(); index++) {
      Token token = index < tokens.size() ? tokens.get(index) : null;
      if (token != null && token.isName() && index > 0 && tokens.get(index - 1).matches(".")) {
        // After a dot, a keyword is the name of a column, field or function.
        continue;
      }
      if (hasCall.element() && (token == null || token.matches(ITEM_TERMINATORS))) {
        endIndexes.add(index);
      }
      if (callIndexes.contains(index)) {
        hasCall = new ArrayDeque<>(Collections.nCopies(hasCall.size(), true));
      }
      if (token != null
          && token.matches(")", "]", "}", ",", "SELECT")
          && (hasCall.size() > 1 || token.matches(",", "SELECT"))) {
        hasCall.pop();
      }
      if (token != null && token.matches("(", "[", "{", ",", "SELECT")) {
        hasCall.push(false);
      }
    }
    return endIndexes;
  }

  /** Returns {@code sql} with {@code f(x, y)} for each {@code x.f(y)} of a macro. */
  private String unchainCalls(String sql) {
    Query query = parser.apply(sql);
    List<Token> tokens = SqlLexer.listTokens(sql);
    for (DottedName name : listCalls(tokens, query)) {
      boolean followsValue =
          name.startIndex() > 0 && tokens.get(name.startIndex() - 1).matches(".");
      if ((followsValue || (name.names().size() > 1 && !isMacro(name.names())))
          && isMacro(List.of(name.getLast()))) {
        // The parser takes a dotted name for the function's qualifier, and any other value for an
        // argument.
        Optional<String> result =
            followsValue
                ? IntStream.iterate(name.startIndex() - 2, index -> index >= 0, index -> index - 1)
                    .mapToObj(index -> moveOperand(sql, tokens, index, name))
                    .filter(text -> tryParse(text).equals(Optional.of(query)))
                    .findFirst()
                : Optional.of(moveOperand(sql, tokens, name.startIndex(), name));
        return unchainCalls(
            result.orElseThrow(
                () ->
                    StagewriteException.ofInvalidInput(
                        "Call the macro as %1$s(x), and not as x.%1$s()",
                        name.getLast().getName())));
      }
    }
    return sql;
  }

  /**
   * Moves the tokens from {@code startIndex} to the last dot of {@code name} into the parentheses
   * after it.
   */
  private static String moveOperand(
      String sql, List<Token> tokens, int startIndex, DottedName name) {
    int openIndex = name.getEndIndex();
    return new TextEdits(sql)
        .replaceTokens(
            tokens.get(startIndex),
            tokens.get(openIndex),
            " %s(%s%s"
                .formatted(
                    name.getLast().text(),
                    sql.substring(tokens.get(startIndex).start(), tokens.get(openIndex - 3).end()),
                    tokens.get(openIndex + 1).matches(")") ? "" : ", "))
        .applyEdits();
  }

  /** Returns the names in {@code tokens} that may be calls of {@code query}, in order. */
  static List<DottedName> listCalls(List<Token> tokens, Query query) {
    Set<String> functionNames =
        query.findNodes(Call.class).stream()
            .filter(call -> !call.isOperator())
            .map(Call::getName)
            .collect(Collectors.toSet());
    return DottedName.listNames(tokens).stream()
        .filter(
            name ->
                name.getEndIndex() < tokens.size()
                    && tokens.get(name.getEndIndex()).matches("(")
                    && functionNames.contains(SqlTypes.foldName(name.getLast().getName())))
        .toList();
  }

  private boolean isMacro(List<Token> names) {
    return finder.apply(QualifiedName.of(names)).isPresent();
  }

  private Optional<Query> tryParse(String text) {
    return InvalidInputs.tryCompute(() -> parser.apply(text));
  }
}
