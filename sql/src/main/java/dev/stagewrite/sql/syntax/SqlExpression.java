package dev.stagewrite.sql.syntax;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An expression whose names are not resolved. */
public sealed interface SqlExpression extends SqlNode {
  @Override
  default SqlExpression mapChildren(NodeMapper mapper) {
    return this;
  }

  /** Returns whether this calls one of the lower-case {@code names} without an OVER clause. */
  default boolean isCall(String... names) {
    return this instanceof Call call && call.over() == null && call.hasName(names);
  }

  default boolean isOperation(OperationType expectedType) {
    return this instanceof Operation operation && operation.type() == expectedType;
  }

  /** Returns the text of this expression if it is a literal of {@code expectedKind}. */
  default Optional<String> findLiteral(Literal.Kind expectedKind) {
    return this instanceof Literal literal && literal.kind() == expectedKind
        ? Optional.of(literal.text())
        : Optional.empty();
  }

  /** Returns the operands of the outermost ANDs, or this expression. */
  default List<SqlExpression> listConjuncts() {
    return this instanceof Operation operation && isOperation(OperationType.CONJUNCTION_AND)
        ? operation.operands().stream()
            .flatMap(operand -> operand.listConjuncts().stream())
            .toList()
        : List.of(this);
  }

  /** {@code operand BETWEEN lower AND upper}. */
  record Between(SqlExpression operand, SqlExpression lower, SqlExpression upper)
      implements SqlExpression {
    @Override
    public Between mapChildren(NodeMapper mapper) {
      return new Between(mapper.mapChild(operand), mapper.mapChild(lower), mapper.mapChild(upper));
    }
  }

  /**
   * A call of a scalar, aggregate or window function, or of an operator such as {@code +}.
   *
   * @param path the qualifiers and the name
   * @param orderKeys the ORDER BY among the arguments
   */
  record Call(
      List<String> path,
      List<Item> arguments,
      boolean isOperator,
      boolean isDistinct,
      List<OrderKey> orderKeys,
      @Nullable SqlExpression filter,
      boolean exportsState,
      @Nullable Over over)
      implements SqlExpression {
    /** Creates a plain call with positional arguments. */
    public Call(String name, List<? extends SqlExpression> operands) {
      this(
          List.of(name),
          operands.stream().map(Item::new).toList(),
          false,
          false,
          List.of(),
          null,
          false,
          null);
    }

    /** Returns the unqualified name in lower case. */
    public String getName() {
      return path.get(path.size() - 1).toLowerCase(Locale.ROOT);
    }

    public boolean hasName(String... names) {
      return Arrays.asList(names).contains(getName());
    }

    public SqlExpression getOperand(int index) {
      return arguments.get(index).expression();
    }

    public List<SqlExpression> listOperands() {
      return Item.listExpressions(arguments);
    }

    /** Returns the star of {@code count(t.*)}. */
    public Optional<Star> findCountedStar() {
      return hasName("count")
              && !arguments.isEmpty()
              && getOperand(0) instanceof Star star
              && !star.isColumns()
          ? Optional.of(star)
          : Optional.empty();
    }

    /** Returns a call of the function {@code name}, with the same qualifiers. */
    public Call withName(String name) {
      List<String> newPath = new ArrayList<>(path);
      newPath.set(path.size() - 1, name);
      return withPath(newPath);
    }

    public Call withPath(List<String> newPath) {
      return new Call(
          List.copyOf(newPath),
          arguments,
          isOperator,
          isDistinct,
          orderKeys,
          filter,
          exportsState,
          over);
    }

    public Call withArguments(List<Item> newArguments) {
      return new Call(
          path,
          List.copyOf(newArguments),
          isOperator,
          isDistinct,
          orderKeys,
          filter,
          exportsState,
          over);
    }

    public Call withOperand(int index, SqlExpression operand) {
      List<Item> newArguments = new ArrayList<>(arguments);
      newArguments.set(index, new Item(arguments.get(index).alias(), operand));
      return withArguments(newArguments);
    }

    public Call withOrderKeys(List<OrderKey> newKeys) {
      return new Call(
          path,
          arguments,
          isOperator,
          isDistinct,
          List.copyOf(newKeys),
          filter,
          exportsState,
          over);
    }

    public Call withFilter(@Nullable SqlExpression newFilter) {
      return new Call(
          path, arguments, isOperator, isDistinct, orderKeys, newFilter, exportsState, over);
    }

    public Call withOver(@Nullable Over newOver) {
      return new Call(
          path, arguments, isOperator, isDistinct, orderKeys, filter, exportsState, newOver);
    }

    @Override
    public Call mapChildren(NodeMapper mapper) {
      return new Call(
          path,
          mapper.mapItems(arguments),
          isOperator,
          isDistinct,
          mapper.mapKeys(orderKeys),
          mapper.mapOptional(filter),
          exportsState,
          over == null ? null : over.mapExpressions(mapper));
    }
  }

  /** A searched CASE. The parser converts a simple CASE to it, and adds a missing ELSE NULL. */
  record Case(List<When> branches, SqlExpression otherwise) implements SqlExpression {
    /** {@code WHEN condition THEN result}. */
    public record When(SqlExpression condition, SqlExpression result) {}

    @Override
    public Case mapChildren(NodeMapper mapper) {
      List<When> newBranches = new ArrayList<>();
      for (When branch : branches) {
        newBranches.add(
            new When(mapper.mapChild(branch.condition()), mapper.mapChild(branch.result())));
      }
      return new Case(List.copyOf(newBranches), mapper.mapChild(otherwise));
    }
  }

  /** CAST or TRY_CAST. The type is not a child node. */
  record Cast(SqlExpression operand, TypeName type, boolean isTry) implements SqlExpression {
    public Cast withOperand(SqlExpression newOperand) {
      return new Cast(newOperand, type, isTry);
    }

    @Override
    public Cast mapChildren(NodeMapper mapper) {
      return withOperand(mapper.mapChild(operand));
    }
  }

  /** {@code operand COLLATE collation}. */
  record Collate(SqlExpression operand, String collation) implements SqlExpression {
    @Override
    public Collate mapChildren(NodeMapper mapper) {
      return new Collate(mapper.mapChild(operand), collation);
    }
  }

  /** A column, alias or lambda parameter. {@code path} has its qualifiers and struct fields too. */
  record ColumnReference(List<String> path) implements SqlExpression {
    public ColumnReference(String name) {
      this(List.of(name));
    }

    /** Returns the last element of the path. */
    public String getName() {
      return path.get(path.size() - 1);
    }
  }

  /** A comparison of two values. */
  record Comparison(ComparisonType type, SqlExpression left, SqlExpression right)
      implements SqlExpression {
    @Override
    public Comparison mapChildren(NodeMapper mapper) {
      return new Comparison(type, mapper.mapChild(left), mapper.mapChild(right));
    }
  }

  /** The keyword DEFAULT. */
  record DefaultKeyword() implements SqlExpression {}

  /**
   * {@code lambda parameters: body}, or {@code parameters -> body}, which can also be a JSON
   * lookup.
   *
   * @param parameters a column reference, or a call of {@code row} with several
   */
  record Lambda(SqlExpression parameters, SqlExpression body, boolean hasKeyword)
      implements SqlExpression {
    @Override
    public Lambda mapChildren(NodeMapper mapper) {
      return new Lambda(mapper.mapChild(parameters), mapper.mapChild(body), hasKeyword);
    }
  }

  /** A literal. The text of a string has no quotes or escapes. */
  record Literal(Literal.Kind kind, String text) implements SqlExpression {
    /** The lexical classes of literals. */
    public enum Kind {
      NULL_LITERAL,
      BOOLEAN,
      INTEGER,
      NUMERIC,
      STRING,
      HEX,
      BIT
    }

    public static Literal ofInteger(long value) {
      return new Literal(Literal.Kind.INTEGER, String.valueOf(value));
    }

    public static Literal ofString(String value) {
      return new Literal(Literal.Kind.STRING, value);
    }
  }

  /** AND, OR, NOT, IN, COALESCE, a subscript and so on. */
  record Operation(OperationType type, List<SqlExpression> operands) implements SqlExpression {
    @Override
    public Operation mapChildren(NodeMapper mapper) {
      return new Operation(type, mapper.mapList(operands));
    }
  }

  /** {@code $name}. */
  record Parameter(String name) implements SqlExpression {}

  /** {@code #position}, which starts at 1. */
  record PositionalReference(long position) implements SqlExpression {}

  /**
   * {@code *}, {@code table.*} or {@code COLUMNS(selector)}.
   *
   * @param tableName empty for all tables
   * @param exclusions the path of each column in EXCLUDE
   */
  record Star(
      String tableName,
      boolean isColumns,
      @Nullable SqlExpression selector,
      List<ColumnReference> exclusions,
      List<Item> replacements,
      List<Rename> renames)
      implements SqlExpression {
    /** An entry of RENAME. */
    public record Rename(ColumnReference column, String newName) {}

    /** Creates a plain {@code *}. */
    public Star() {
      this("", false, null, List.of(), List.of(), List.of());
    }

    public Star withExclusion(String columnName) {
      return new Star(
          tableName,
          isColumns,
          selector,
          Stream.concat(exclusions.stream(), Stream.of(new ColumnReference(columnName))).toList(),
          replacements,
          renames);
    }

    @Override
    public Star mapChildren(NodeMapper mapper) {
      return new Star(
          tableName,
          isColumns,
          mapper.mapOptional(selector),
          exclusions,
          mapper.mapItems(replacements),
          renames);
    }
  }

  /** A subquery as a value. Only the kind ANY has an operand and a comparison. */
  record Subquery(
      Subquery.Kind kind,
      Query query,
      @Nullable SqlExpression operand,
      @Nullable ComparisonType comparison)
      implements SqlExpression {
    /** The parser converts IN and ALL to ANY. */
    public enum Kind {
      SCALAR,
      EXISTS,
      NOT_EXISTS,
      ANY
    }

    @Override
    public Subquery mapChildren(NodeMapper mapper) {
      return new Subquery(kind, mapper.mapChild(query), mapper.mapOptional(operand), comparison);
    }
  }

  /** A type, such as {@code DECIMAL(9, 2)}. Its parameters are literals or types. */
  record TypeName(List<String> path, List<Item> parameters) implements SqlExpression {
    /** Returns the unqualified name in upper case. */
    public String getName() {
      return path.get(path.size() - 1).toUpperCase(Locale.ROOT);
    }

    @Override
    public TypeName mapChildren(NodeMapper mapper) {
      return new TypeName(path, mapper.mapItems(parameters));
    }
  }
}
