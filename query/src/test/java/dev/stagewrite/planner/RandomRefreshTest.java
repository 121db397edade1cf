package dev.stagewrite.planner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.job.RefreshReport;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Refreshes random queries over tiny tables with NULLs and duplicates, while files are added,
 * removed and rewritten and a parameter moves. {@code -Dstagewrite.refresh.seeds=FIRST..END} runs
 * other seeds.
 */
class RandomRefreshTest extends RefreshTestBase {
  private static final int NIGHT_COUNT = 4;
  private static final String SEEDS_PROPERTY = "stagewrite.refresh.seeds";

  private final Map<String, Map<Location, List<String>>> tables = new TreeMap<>();
  private Random random = new Random(0);

  static LongStream listSeeds() {
    String[] limits = System.getProperty(SEEDS_PROPERTY, "0..2").split("\\.\\.", -1);
    return LongStream.range(Long.parseLong(limits[0]), Long.parseLong(limits[1]));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void refreshEqualsFullRun(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    compareNights(new RefreshQueryGenerator(random).generateQuery(), seed);
  }

  /**
   * Each case has a query that needs one rule, and a seed whose changes expose the lack of that
   * rule.
   */
  static Stream<Arguments> listRuleCases() throws IOException {
    String text;
    try (InputStream stream =
        requireNonNull(RandomRefreshTest.class.getResourceAsStream("refresh_rules.txt"))) {
      text = new String(stream.readAllBytes(), UTF_8);
    }
    return text.lines()
        .map(line -> line.split(" \\| ", 3))
        .filter(fields -> fields[0].matches(System.getProperty("stagewrite.refresh.rule", ".*")))
        .flatMap(
            fields ->
                (System.getProperty(SEEDS_PROPERTY) == null
                        ? LongStream.of(Long.parseLong(fields[1]))
                        : listSeeds())
                    .mapToObj(seed -> Arguments.of(Named.of(fields[0], fields[2]), seed)));
  }

  @ParameterizedTest
  @MethodSource("listRuleCases")
  void ruleKeepsRefreshEqualToFullRun(String sql, long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    compareNights(sql, seed);
  }

  private void compareNights(String sql, long seed) {

    fixture.executeSql("PRAGMA disable_optimizer");
    for (String name : RefreshQueryGenerator.TABLE_NAMES) {
      tables.put(name, new LinkedHashMap<>());
      IntStream.range(0, 4).forEach(index -> addFile(name, generateRows(2 * index, 4)));
    }
    int limit = 2;
    for (int night = 0; night <= NIGHT_COUNT; night++) {
      Map<String, List<Location>> inputs = new TreeMap<>();
      tables.forEach((name, files) -> inputs.put(name, List.copyOf(files.keySet())));
      tables.forEach(
          (name, files) ->
              fixture.executeSql(
                  "CREATE OR REPLACE TABLE "
                      + name
                      + " AS "
                      + formatRows(files.values().stream().flatMap(List::stream).toList())));
      QueryRequest request =
          createRefresh("result", sql, inputs)
              .withParameters(
                  sql.contains("$limit") ? Map.of("limit", String.valueOf(limit)) : Map.of())
              .withBroadcastLimitBytes(seed % 3 == 0 ? Long.valueOf(0) : null)
              .withBatchSizeBytes(seed % 4 == 1 ? null : Long.valueOf(0));
      RefreshReport report = refreshAndCompare(request);

      if (Boolean.getBoolean("stagewrite.refresh.verbose")) {
        System.out.println(
            "seed=" + seed + " night=" + night + " " + report + (night == 0 ? sql : ""));
      }
      limit = random.nextInt(3) == 0 ? random.nextInt(6) : limit;
      RefreshQueryGenerator.TABLE_NAMES.stream()
          .filter(name -> random.nextInt(10) < 6)
          .forEach(this::changeTable);
    }
  }

  /** Removes some files, and adds one with new rows and with some copies of the removed rows. */
  private void changeTable(String name) {
    Map<Location, List<String>> files = requireNonNull(tables.get(name));
    List<Location> locations = new ArrayList<>(files.keySet());
    Collections.shuffle(locations, random);
    int removedCount =
        Math.min(locations.size(), List.of(0, 0, 0, 1, 1, 1, 1, 2, 99).get(random.nextInt(9)));
    List<String> rows = new ArrayList<>(generateRows(random.nextInt(8), 2));
    for (Location location : locations.subList(0, removedCount)) {
      for (String row : requireNonNull(files.remove(location))) {
        rows.addAll(
            Collections.nCopies(
                removedCount > 2 ? 0 : List.of(0, 1, 1, 1, 2).get(random.nextInt(5)), row));
      }
    }
    if (!rows.isEmpty() || files.isEmpty()) {
      addFile(name, rows);
    }
  }

  private List<String> generateRows(int firstKey, int maximumCount) {
    return Stream.generate(
            () ->
                "(%s, %s, %s)"
                    .formatted(
                        generateValue(firstKey, 2), generateValue(0, 8), generateValue(0, 4)))
        .limit(random.nextInt(maximumCount + 1))
        .toList();
  }

  private String generateValue(int minimum, int count) {
    return random.nextInt(8) == 0 ? "NULL" : String.valueOf(minimum + random.nextInt(count));
  }

  private void addFile(String name, List<String> rows) {
    requireNonNull(tables.get(name)).put(writeFile(formatRows(rows)), rows);
  }

  private static String formatRows(List<String> rows) {
    return "SELECT a::INTEGER AS a, b::INTEGER AS b, c::INTEGER AS c FROM (VALUES %s) items(a, b, c) WHERE %s"
        .formatted(rows.isEmpty() ? "(0, 0, 0)" : String.join(", ", rows), !rows.isEmpty());
  }
}
