package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.InputSplitter;
import dev.stagewrite.input.PinnedInput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A worker reads any byte range of a CSV file exactly, or names the line that it cannot read. */
class CsvBatchTest extends TextTestBase {
  /**
   * Pairs of a cell and its value. Several resemble whole rows to a reader that starts inside them.
   */
  private static final String[] CELLS = {
    "abc", "abc", "", "NULL", "\"\"", "NULL", "x\" pipe", "x\" pipe", "\"a,b\"", "a,b",
        "\"x\n1,y,z\n2,y,z\"", "x\n1,y,z\n2,y,z",
    "\"\"\"\n\"\"\"", "\"\n\"", "\"\n\"", "\n", "\",\"", ",", " \"x\r\ny\" ", "x\ny",
        "\u00a0Malmö ", "Malmö", "\"\n,\"", "\n,"
  };

  @Test
  void readsEveryRowOnceInOrderHoweverTheFileIsCut() {
    Random random = new Random(1);
    for (int iteration = 0; iteration < 80; iteration++) {
      boolean usesBackslash = random.nextBoolean();
      int[] choices = random.ints(1 + random.nextInt(5), 0, CELLS.length / 2).toArray();
      StringBuilder text = new StringBuilder("id,a,b");
      List<String> expectedRows = new ArrayList<>();
      for (int row = 0; row < 30; row++) {
        text.append(List.of("\n", "\r\n", "\r", "\n\n").get(random.nextInt(4))).append(row);
        StringBuilder expected = new StringBuilder().append(row);
        for (int column = 0; column < 2; column++) {
          int index = 2 * choices[random.nextInt(choices.length)];
          text.append(',')
              .append(
                  usesBackslash ? CELLS[index].replace("\"\"\n\"\"", "\\\"\n\\\"") : CELLS[index]);
          expected.append('|').append(CELLS[index + 1]);
        }
        expectedRows.add(expected.toString());
      }
      PinnedInput input =
          pinFile(
              "t.csv",
              text + (random.nextBoolean() ? "\n" : ""),
              usesBackslash ? "escape=backslash" : "escape=quote");
      int rangeBytes = 1 + random.nextInt(60);
      assertThat(readInRanges(input, rangeBytes))
          .as("rangeBytes=%d of %s", rangeBytes, text)
          .isEqualTo(expectedRows);
    }
  }

  @Test
  void neverLosesOrRepeatsARowBesideMalformedQuotes() {
    Random random = new Random(2);
    List<String> cells = List.of("\"12\" pipe\"", "\"a\"b", "\"x\n1,y\n\"", "x\"", "x", "\"x\"");
    int successCount = 0;
    for (int iteration = 0; iteration < 30; iteration++) {
      String text =
          IntStream.range(0, 12)
              .mapToObj(row -> row + "," + cells.get(random.nextInt(cells.size())))
              .collect(Collectors.joining("\n", "id,a\n", "\n"));
      PinnedInput input = pinFile("t.csv", text, "error-column=error");
      List<String> expectedRows = fixture.readRows(input);
      assertThat(expectedRows).hasSize(12);
      try {
        assertThat(readInRanges(input, 5 + random.nextInt(60))).as(text).isEqualTo(expectedRows);
        successCount++;
      } catch (StagewriteException e) {
        assertThat(e).hasMessageContaining("--batch-size 0");
      }
    }
    assertThat(successCount).isPositive();
  }

  @Test
  void failsIfAMalformedQuoteMisleadsTheNextBatch() {
    PinnedInput input = pinFile("t.csv", "id,a\n1,\",,\"b\n2,\"\n3,y\nz\"\n", "error-column=error");
    assertThat(fixture.readRows(input)).hasSize(2);
    assertInvalid(() -> readInRanges(input, 6), "--batch-size 0");
  }

  @Test
  void keepsRowOrderAndFileValuesAcrossChunks() {
    String header =
        IntStream.range(1, 400)
            .mapToObj(index -> ",c" + index)
            .collect(Collectors.joining("", "id", "\n"));
    for (int part = 0; part < 2; part++) {
      writeFile(
          "in/part=" + part + "/t.csv",
          IntStream.range(6000 * part, 6000 * (part + 1))
              .mapToObj(id -> id + ",".repeat(399))
              .collect(Collectors.joining("\n", header, "")));
    }
    assertThat(
            fixture.queryInput(
                "in",
                "SELECT list(id) = range(12000) AS is_ordered, bool_and(part = id // 6000) AS has_parts FROM t"))
        .containsExactly("true|true");
  }

  @Test
  void dividesFileWithoutQuotesEvenly() {
    PinnedInput input =
        pinFile("t.csv", "id,note\n" + ("1," + "x".repeat(97) + "\n").repeat(45_000));
    List<List<InputFile>> batches = InputSplitter.splitFiles(input.files(), 1_500_000);
    assertThat(
            batches.stream()
                .flatMap(
                    files ->
                        fixture
                            .readRows(input.withFiles(files), Set.of(), "SELECT count(*) FROM t")
                            .stream()))
        .containsExactly("15000", "15000", "15000");
  }

  @Test
  void namesFileLineValueAndOptionOfAValueBeyondTheSample() {
    for (String example :
        List.of(
            "1|1.5|type.v=DECIMAL(38,1)",
            "1|007|type.v=VARCHAR",
            "1|0x10|type.v=VARCHAR",
            "1|n/a|null=n/a",
            "1|9223372036854775808|type.v=DECIMAL(38,0)",
            "1.25|1.005|type.v=DECIMAL(38,3)",
            "1|\"1,234\"|decimal=point",
            "1|192.168.100.101|type.v=VARCHAR",
            "1e3|9007199254740993|type.v=DECIMAL(38,0)",
            "|5|type.v=",
            "true|1|type.v=",
            "2027-01-13|2027-02-30|type.v=VARCHAR",
            "2027-01-13|2027-01-13 03:04:05|type.v=TIMESTAMP",
            "13/01/2027|01/14/2027|type.v=VARCHAR",
            "2027-01-13 03:04:05|2027-01-13 03:04:05+02|type.v=TIMESTAMPTZ",
            "2027-01-13 03:04:05|2027-01-13 03:04:05.1234567|type.v=VARCHAR")) {
      String[] parts = example.split("\\|", -1);
      String sample = "k,v\r\n\"a\r\nb\"," + parts[0] + "\r\n";
      assertInvalid(
          () -> readUnsampled(pinFile("t.csv", sample), sample + "c," + parts[1]),
          "later-t.csv",
          "line 4",
          "'" + parts[1].replace("\"", "") + "'",
          "--csv-option 't." + parts[2]);
    }
  }

  @Test
  void checksHeaderAndFormatsOfEachUnsampledFile() {
    PinnedInput input = pinFile("t.csv", "kg,day\n1.250,1/13/2027\n");
    assertThat(readUnsampled(input, "day;kg\n14.01.2027;12,5\n01.02.2027;1.250\n"))
        .containsExactly("12.500|2027-01-14", "1250.000|2027-02-01");
    assertInvalid(() -> readUnsampled(input, "kg,day\n1,1/2/2027\n"), "line 2", "t.date-order=dmy");
    assertInvalid(() -> readUnsampled(input, "kg,day,fee\n1,1/13/2027,2\n"), "[kg, day, fee]");
    assertInvalid(() -> readUnsampled(input, "kg,,day\n1,x,1/13/2027\n"), "'x'", "without a name");
  }

  @Test
  void usesEvidenceBeyondTheHeadOfAFile() {
    PinnedInput input =
        pinFile(
            "t.csv",
            "day,v,note\n"
                + "01/02/2027,1,x\n".repeat(20_000)
                + "13/02/2027,1.125,\"12\\\" pipe\"\n");
    assertThat(
            fixture.readRows(
                input.withFiles(cutFile(input.files().get(0), 100_000)),
                input.listColumnNames(),
                "SELECT min(day), sum(v), min(note) FROM t"))
        .containsExactly("2027-02-01|20001.125|12\" pipe");
  }

  @Test
  void keepsMalformedRowsInTheErrorColumn() {
    PinnedInput input =
        pinFile(
            "day=2027-01-13/t.csv",
            "k,v\na,1\nb\nc,1.5\n\"d\"x,2\nk,v\n\"e\"\"\",3,4\nf,5",
            "error-column=error",
            "filename-column=file",
            "type.v=BIGINT");
    assertThat(fixture.readRows(input, Set.of("k", "error"), "SELECT k, error FROM t"))
        .containsExactly(
            "a|NULL",
            "NULL|b",
            "NULL|c,1.5",
            "NULL|\"d\"x,2",
            "NULL|k,v",
            "NULL|\"e\"\"\",3,4",
            "f|NULL");
    assertThat(fixture.readRows(input, Set.of("day", "file"), "SELECT DISTINCT day, file FROM t"))
        .containsExactly("2027-01-13|" + input.files().get(0).location().uri());
    assertInvalid(
        () -> pinFile("t.csv", "k,v\n\"a,1\nb,2\n", "error-column=error"), "line 2", "not closed");
    assertInvalid(
        () -> pinFile("t.csv", "k,v\na,1\n", "filename-column=V"), "already has a column 'V'");
  }

  @Test
  void readsTheStatedEncoding() {
    for (String encoding : List.of("windows-1252", "UTF-16", "UTF-16LE")) {
      writeFile("t.csv", "port,fee\nMalmö €,1\nKöln,2\n".getBytes(Charset.forName(encoding)));
      fixture.csvOptions.put("t", List.of());
      assertInvalid(() -> fixture.readRows("t.csv"), "t.encoding=");
      fixture.csvOptions.put("t", List.of("encoding=" + encoding));
      assertThat(fixture.readRows("t.csv")).containsExactly("Malmö €|1", "Köln|2");
    }
    assertInvalid(
        () -> pinFile("t.csv", "port\nMalmö\n", "encoding=US-ASCII"),
        "not in the encoding US-ASCII");
    assertInvalid(() -> pinFile("t.csv", "port\n", "encoding=runic"), "'runic'", "unknown");
    assertInvalid(() -> pinFile("t.csv", "port\na\0b\n"), "line 2", "NUL");
  }

  @Test
  void failsOnTruncatedOrCorruptCompressedFile() throws IOException {
    String text =
        IntStream.range(0, 50)
            .mapToObj(row -> row + ",x\n")
            .collect(Collectors.joining("", "id,note\n", ""));
    PinnedInput input = pinFile("t.csv", text);
    List<String> expectedRows = fixture.readRows(input);
    for (String name : List.of("t.csv.gz", "t.csv.zst")) {
      byte[] content =
          name.endsWith("gz") ? compressGzip(text) : Zstd.compress(text.getBytes(UTF_8));
      assertThat(fixture.readRows(input.withFiles(List.of(writeFile(name, content)))))
          .isEqualTo(expectedRows);
      assertThat(InputSplitter.splitFiles(fixture.openInput(name).pinInput(List.of()).files(), 10))
          .hasSize(1);
      for (int length : List.of(2, 12, content.length / 2, content.length - 1)) {
        InputFile file = writeFile(name, Arrays.copyOf(content, length));
        assertInvalid(
            () -> fixture.readRows(input.withFiles(List.of(file))), name, "truncated or corrupt");
      }
    }
    byte[] first = compressGzip(text);
    byte[] second = compressGzip("50,x\n");
    byte[] members =
        ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
    writeFile("t.csv.gz", members);
    assertThat(fixture.readRows("t.csv.gz")).hasSize(51);
    for (int index : List.of(first.length - 6, first.length)) {
      byte[] damaged = members.clone();
      damaged[index] ^= 1;
      writeFile("t.csv.gz", damaged);
      assertInvalid(() -> fixture.readRows("t.csv.gz"), "truncated or corrupt");
    }
  }

  @Test
  void readsLongCellsAndLocalTimes() {
    String note = "x\"".repeat(600_000);
    PinnedInput input =
        pinFile(
            "t.csv",
            "time,note\n2027-01-13 10:00,\"" + note.replace("\"", "\"\"") + "\"\n",
            "type.time=timestamptz");
    assertThat(fixture.readRows(input)).containsExactly("2027-01-13 10:00:00+05:30|" + note);
  }

  @Test
  void reservesDigitsForFilesOutsideTheSample() {
    for (int index = 0; index < 1001; index++) {
      writeFile("in/" + index + ".csv", "fee,ratio\n1.25,0.123456789012\n2.5,0.5\n");
    }
    PinnedInput input = fixture.openInput("in").pinInput(List.of());
    assertThat(listTypes(input)).containsExactly("DECIMAL(18,2)", "DECIMAL(38,18)");
  }

  @Test
  void refusesZstdFileTruncatedInLaterFrame() {
    byte[] first = Zstd.compress("id,note\n1,a\n".getBytes(UTF_8));
    byte[] second = Zstd.compress("2,b\n3,c\n".getBytes(UTF_8));
    byte[] frames =
        ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
    writeFile("t.csv.zst", frames);
    assertThat(fixture.readRows("t.csv.zst")).hasSize(3);
    for (int length = first.length + 1; length < frames.length; length++) {
      writeFile("t.csv.zst", Arrays.copyOf(frames, length));
      assertInvalid(() -> fixture.readRows("t.csv.zst"), "truncated or corrupt");
    }
  }

  @Test
  void stopsWithinFileWhenCancelled() {
    PinnedInput input = pinFile("t.csv", "id,note\n" + "1,some text\n".repeat(50_000));
    AtomicInteger checkCount = new AtomicInteger();
    Runnable checkCancellation =
        () -> {
          if (checkCount.incrementAndGet() > 1) {
            throw new CancellationException();
          }
        };
    assertThatThrownBy(
            () ->
                fixture
                    .fetcher
                    .withCancellationCheck(checkCancellation)
                    .fetchInput(input, input.listColumnNames()))
        .isInstanceOf(CancellationException.class);
  }
}
