package dev.stagewrite.store.body;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.state.BodyId;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockChecksumsTest {
  @ParameterizedTest
  @ValueSource(ints = {65_537, 131_072, 1_000_003})
  void combinesBlockChecksumsToChecksumOfValue(int sizeBytes) {
    byte[] value = new byte[sizeBytes];
    new Random(sizeBytes).nextBytes(value);
    BlockChecksums checksums = new BlockChecksums(new BodyId(0, 1, 0, sizeBytes, 0));
    checksums.addData(ByteBuffer.wrap(value));
    ByteBuffer content = checksums.finishTrailer();
    byte[] trailer = new byte[content.remaining()];
    content.get(trailer);
    assertThat(BlockChecksums.combineChecksums(trailer, sizeBytes))
        .isEqualTo((int) BlockChecksums.computeChecksum(value));
  }
}
