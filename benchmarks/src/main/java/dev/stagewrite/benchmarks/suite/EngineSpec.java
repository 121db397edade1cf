package dev.stagewrite.benchmarks.suite;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * An element of {@code --engines}: {@code KIND[/VARIANT]...[+SETTING]...}.
 *
 * @param variants named sets of session settings; if empty, the fastest known for each query
 */
public record EngineSpec(String kind, List<String> variants, List<String> processSettings) {
  private static final List<String> KINDS =
      List.of(SuiteReport.STAGEWRITE, "comet", "spark", "connector", "trino");
  private static final Properties SETTINGS_BY_VARIANT = readProperties("variants");
  private static final Properties FASTEST_VARIANTS = readProperties("fastest-variants");
  private static final Pattern CORE_MULTIPLE_PATTERN = Pattern.compile("(\\d+)\\*cores");

  /** Parses {@code text}, and refuses an unknown kind or variant. */
  public static EngineSpec parse(String text) {
    List<String> parts = List.of(text.split("\\+", -1));
    List<String> names = List.of(parts.get(0).split("/", -1));
    List<String> variants = names.subList(1, names.size());
    if (!KINDS.contains(names.get(0))
        || !SETTINGS_BY_VARIANT.stringPropertyNames().containsAll(variants)) {
      throw StagewriteException.ofInvalidInput(
          "Engine '%s' is unknown: expected one of %s, with any of the variants %s",
          parts.get(0), KINDS, new TreeSet<>(SETTINGS_BY_VARIANT.stringPropertyNames()));
    }
    return new EngineSpec(names.get(0), variants, parts.subList(1, parts.size()));
  }

  /** Returns the kind and the settings that apply when the process starts. */
  public String describeProcess() {
    return kind + formatSuffixes("+", processSettings);
  }

  String formatName() {
    return kind + formatSuffixes("/", variants) + formatSuffixes("+", processSettings);
  }

  /** Returns the session settings for {@code query}. A later variant overrides an earlier one. */
  Map<String, String> getSettings(SuiteQuery query, int coreCount) {
    List<String> names = new ArrayList<>(listWords(FASTEST_VARIANTS, kind));
    names.addAll(
        variants.isEmpty() ? listWords(FASTEST_VARIANTS, kind + "." + query.name()) : variants);
    Map<String, String> settings = new HashMap<>();
    for (String name : names) {
      for (String setting : listWords(SETTINGS_BY_VARIANT, name)) {
        String[] pair = setting.split("=", 2);
        settings.put(
            pair[0],
            CORE_MULTIPLE_PATTERN
                .matcher(pair[1])
                .replaceAll(
                    match -> Integer.toString(Integer.parseInt(match.group(1)) * coreCount)));
      }
    }
    return settings;
  }

  private static String formatSuffixes(String separator, List<String> values) {
    return values.stream().map(separator::concat).collect(Collectors.joining());
  }

  private static List<String> listWords(Properties properties, String key) {
    String value = properties.getProperty(key, "");
    return value.isEmpty() ? List.of() : List.of(value.split(" +", -1));
  }

  private static Properties readProperties(String name) {
    try (InputStream stream =
        requireNonNull(EngineSpec.class.getResourceAsStream("/peers/" + name + ".properties"))) {
      Properties properties = new Properties();
      properties.load(stream);
      return properties;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
