package dev.stagewrite.store.backend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.state.StoredValue;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CodecTest {
  @Test
  void decodesOrRefusesDamagedMessages() {
    byte[] sample = Codec.encodeBytes(new StoredValue(new byte[] {1, 2, 3}, new byte[] {4}));
    Random random = new Random(1);
    for (int index = 0; index < 5000; index++) {
      byte[] content = Arrays.copyOf(sample, sample.length - random.nextInt(2));
      content[random.nextInt(content.length)] = (byte) random.nextInt();
      try {
        assertThat(Codec.decodeBytes(content, StoredValue.class))
            .as(HexFormat.of().formatHex(content))
            .isNotNull();
      } catch (UncheckedIOException e) {
        assertThat(e.getMessage()).isNotBlank();
      }
    }
  }
}
