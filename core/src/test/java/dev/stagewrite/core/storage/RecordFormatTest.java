package dev.stagewrite.core.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.testing.ReleasedFormat;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class RecordFormatTest {
  private record Rate(String lane, long cents) {}

  private record LaterRate(String lane, long cents, String currency) {}

  private static final RecordFormat<Rate> FORMAT = RecordFormat.of("rate", Rate.class);
  private static final Rate RATE = new Rate("Göteborg", 1250);

  @Test
  void refusesEveryFlippedBitAndEveryTruncation() {
    byte[] content = FORMAT.encodeRecord(RATE);
    assertThat(FORMAT.decodeRecord(content, "rates/0")).isEqualTo(RATE);
    for (int bitIndex = 0; bitIndex < content.length * 8; bitIndex++) {
      byte[] flipped = content.clone();
      flipped[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
      assertRefused(flipped, ErrorCode.CORRUPT_DATA);
    }
    for (int length = 0; length < content.length; length++) {
      assertRefused(Arrays.copyOf(content, length), ErrorCode.CORRUPT_DATA);
    }
  }

  @Test
  void refusesUnknownPropertyAndLaterVersion() {
    RecordFormat<LaterRate> laterFormat = RecordFormat.of("rate", LaterRate.class);
    LaterRate laterRate = new LaterRate("A", 1, "EUR");
    assertRefused(laterFormat.encodeRecord(laterRate), ErrorCode.UNSUPPORTED_FORMAT);
    assertRefused(ReleasedFormat.encodeRecord(1, laterRate), ErrorCode.UNSUPPORTED_FORMAT);
    assertRefused(ReleasedFormat.encodeRecord(2, laterRate), ErrorCode.UNSUPPORTED_FORMAT);
    assertRefused(
        ReleasedFormat.encodeRecord(RecordFormat.VERSION + 1, RATE), ErrorCode.UNSUPPORTED_FORMAT);
    assertThatThrownBy(
            () -> Json.decodeTree(Json.MAPPER.valueToTree(laterRate), Rate.class, "plan"))
        .hasMessageContainingAll("plan", "'currency'");
  }

  @Test
  void upgradesVersion1() {
    byte[] content = "{\"formatVersion\": 1, \"value\": {\"lane\": \"A\"}}".getBytes(UTF_8);
    assertThat(
            FORMAT
                .withVersion1Upgrade(value -> value.put("cents", 7))
                .decodeRecord(content, "rates/0"))
        .isEqualTo(new Rate("A", 7));
    assertRefused(content, ErrorCode.CORRUPT_DATA);
  }

  @Test
  void upgradesOnlyVersion1Records() {
    RecordFormat<Rate> format = FORMAT.withVersion1Upgrade(value -> value.put("cents", 7));

    assertThat(format.decodeRecord(ReleasedFormat.encodeRecord(1, RATE), "rates/0").cents())
        .isEqualTo(7);
    assertThat(format.decodeRecord(ReleasedFormat.encodeRecord(2, RATE), "rates/0"))
        .isEqualTo(RATE);
    assertThat(format.decodeRecord(format.encodeRecord(RATE), "rates/0")).isEqualTo(RATE);
  }

  private static void assertRefused(byte[] content, ErrorCode... expectedCodes) {
    assertThatThrownBy(() -> FORMAT.decodeRecord(content, "rates/0"))
        .hasMessageContaining("rates/0")
        .extracting(StagewriteException::getCodeOf)
        .isIn(Arrays.asList(expectedCodes));
  }
}
