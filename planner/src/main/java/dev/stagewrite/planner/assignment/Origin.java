package dev.stagewrite.planner.assignment;

import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.planner.source.text.TextSchema;
import dev.stagewrite.sql.analysis.BoundType;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One source of an expression's values.
 *
 * @param path for a stored value or its text, its input's name, and the folded names of its column
 *     and fields
 * @param position the folded names of the fields of the expression's value in which it lies
 * @param isText whether it was text before any implicit cast
 */
record Origin(Kind kind, List<String> path, List<String> position, boolean isText) {
  /** Stands for the elements of a list, or the values of a map, in a path or a position. */
  static final String ELEMENT = TextSchema.ELEMENT;

  enum Kind {
    /** A column of an input, or a part of one. */
    STORED,
    /** A stored value that the query casts to its own type, which the query thus confirms. */
    RECAST,
    /** The text to which the query casts a stored value. It counts as computed. */
    FORMATTED,
    /**
     * A concatenation with the text of a stored value that is no text, or the key of an equality
     * that has such text. It counts as computed.
     */
    CONCATENATED,
    LITERAL,
    COMPUTED
  }

  static Origin of(Kind kind, boolean isText) {
    return new Origin(kind, List.of(), List.of(), isText);
  }

  static List<String> appendName(List<String> path, String name) {
    return Stream.concat(path.stream(), Stream.of(SqlTypes.foldName(name))).toList();
  }

  static boolean startsWith(List<String> path, List<String> prefix) {
    return path.size() >= prefix.size() && path.subList(0, prefix.size()).equals(prefix);
  }

  /** Returns {@code origins} with a computed value in place of each that is not stored. */
  static Set<Origin> keepOnlyStored(Set<Origin> origins) {
    return origins.stream()
        .map(
            origin ->
                origin.isStored()
                    ? origin
                    : new Origin(Kind.COMPUTED, List.of(), origin.position, origin.isText))
        .collect(Collectors.toSet());
  }

  /**
   * Returns {@code origins}, which are those of the {@code operands} of an equality. Text that all
   * operands get from one column, as in a decorrelated subquery, has one scale, and is no key.
   */
  static Set<Origin> markKeys(Set<Origin> origins, List<Set<Origin>> operands) {
    Set<Origin> marked = new HashSet<>(origins);
    marked.removeIf(origin -> origin.kind == Kind.CONCATENATED);
    origins.stream()
        .filter(Origin::hasFormattedText)
        .filter(origin -> !operands.stream().allMatch(operand -> operand.contains(origin)))
        .forEach(
            origin ->
                marked.add(
                    new Origin(Kind.CONCATENATED, origin.path, origin.position, origin.isText)));
    return marked;
  }

  boolean isStored() {
    return kind == Kind.STORED || kind == Kind.RECAST;
  }

  /** Returns this origin after an explicit cast to the value's own type. */
  Origin confirmType() {
    return isStored() ? new Origin(Kind.RECAST, path, position, isText) : this;
  }

  /** Returns the origin of the text to which an explicit cast converts the value. */
  Origin formatAsText() {
    return kind == Kind.STORED && position.isEmpty()
        ? new Origin(Kind.FORMATTED, path, position, /* isText= */ true)
        : of(Kind.COMPUTED, /* isText= */ true);
  }

  boolean hasFormattedText() {
    return kind == Kind.FORMATTED || kind == Kind.CONCATENATED;
  }

  /** Returns the origin of a concatenation of the value, which casts it if {@code isCast}. */
  Origin concatenateText(boolean isCast) {
    Origin text = isCast && !isText ? formatAsText() : this;
    return text.hasFormattedText() && position.isEmpty()
        ? new Origin(Kind.CONCATENATED, path, position, /* isText= */ true)
        : of(Kind.COMPUTED, /* isText= */ true);
  }

  /** Returns this origin for a value that has the previous one as its field {@code name}. */
  Origin nestInField(String name) {
    return new Origin(
        kind,
        path,
        Stream.concat(Stream.of(SqlTypes.foldName(name)), position.stream()).toList(),
        isText);
  }

  /** Returns this origin after a cast of the value from {@code source} to {@code target}. */
  Origin convertType(BoundType source, BoundType target) {
    return new Origin(kind, path, TupleFields.convertPosition(position, source, target), isText);
  }

  /** Returns this origin for the field {@code name} of the value; empty if it lies in another. */
  Optional<Origin> findInField(String name, boolean isTextField) {
    if (position.isEmpty()) {
      return Optional.of(new Origin(kind, appendName(path, name), position, isTextField));
    }
    return position.get(0).equals(SqlTypes.foldName(name))
        ? Optional.of(new Origin(kind, path, position.subList(1, position.size()), isText))
        : Optional.empty();
  }
}
