package dev.stagewrite.sql.analysis;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The aggregate functions and macros whose result follows the order of their rows. */
public enum OrderSensitiveAggregate {
  FIRST("first|arbitrary"),
  FIRST_NON_NULL("any_value"),
  LAST("last"),
  LIST("list|array_agg"),
  STRING("string_agg|group_concat|listagg"),
  /** Macros over {@code string_agg}. */
  STRING_MACRO("json_group_array|json_group_object|json_group_structure"),
  /** Their states are lists, which a spill on one thread keeps in order. */
  OTHER("lttb|variant_group_array|variant_group_object");

  private static final Map<String, OrderSensitiveAggregate> KINDS_BY_NAME =
      Stream.of(values())
          .flatMap(
              kind -> Stream.of(kind.names.split("\\|", -1)).map(name -> Map.entry(name, kind)))
          .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));

  /** The names of all kinds. */
  public static final Set<String> NAMES = KINDS_BY_NAME.keySet();

  private final String names;

  OrderSensitiveAggregate(String names) {
    this.names = names;
  }

  /** Returns the kind of the function with the lower-case {@code name}. */
  public static Optional<OrderSensitiveAggregate> find(String name) {
    return Optional.ofNullable(KINDS_BY_NAME.get(name));
  }

  /** Returns whether the function {@code name} has one of {@code kinds}. */
  public static boolean hasKind(String name, OrderSensitiveAggregate... kinds) {
    return find(name).filter(List.of(kinds)::contains).isPresent();
  }

  /** Returns the function that selects the same row as {@code name}, given each row's ordinal. */
  public static Optional<String> findSelector(String name) {
    return find(name)
        .map(
            kind ->
                switch (kind) {
                  case FIRST -> "arg_min_null";
                  case FIRST_NON_NULL -> "arg_min";
                  case LAST -> "arg_max_null";
                  default -> null;
                });
  }
}
