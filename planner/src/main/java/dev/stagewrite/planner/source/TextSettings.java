package dev.stagewrite.planner.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.input.TextFormat;
import dev.stagewrite.input.text.TextOptions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * What a job states about its text inputs.
 *
 * @param csvOptions the {@code KEY=VALUE} options of CSV inputs, by input name
 * @param jsonOptions those of JSON inputs
 * @param timeZone that of {@code TIMESTAMPTZ} values without an offset
 */
public record TextSettings(
    Map<String, List<String>> csvOptions, Map<String, List<String>> jsonOptions, String timeZone) {
  public static final TextSettings DEFAULT = new TextSettings(Map.of(), Map.of(), "UTC");

  /**
   * Returns the settings with which {@code job} read the input {@code storedName}, for its alias
   * {@code name}.
   */
  static TextSettings readSettings(Job job, String storedName, String name) {
    Map<String, String> options = job.getPlan().options();
    Function<String, Map<String, List<String>>> decoder =
        key ->
            Map.of(
                name,
                List.of(
                    Json.decodeValue(
                        options.getOrDefault(key + " " + storedName, "[]").getBytes(UTF_8),
                        String[].class)));
    return new TextSettings(
        decoder.apply("csv-option"),
        decoder.apply("json-option"),
        options.getOrDefault("time-zone", DEFAULT.timeZone));
  }

  /** Returns empty unless all {@code files} have one text format. Refuses options of another. */
  Optional<TextOptions> findOptions(String name, List<ObjectInfo> files) {
    List<Optional<TextFormat.Kind>> kinds =
        files.stream().map(file -> TextFormat.Kind.findKind(file.location())).distinct().toList();
    Optional<TextOptions> result = Optional.empty();
    for (TextFormat.Kind kind : TextFormat.Kind.values()) {
      List<String> options =
          (kind == TextFormat.Kind.CSV ? csvOptions : jsonOptions).getOrDefault(name, List.of());
      if (kinds.equals(List.of(Optional.of(kind)))) {
        result = Optional.of(new TextOptions(kind, name, options));
      } else if (!options.isEmpty()) {
        throw StagewriteException.ofInvalidInput(
            "Input '%s' has %s options, but is not %s", name, kind, kind);
      }
    }
    return result;
  }
}
