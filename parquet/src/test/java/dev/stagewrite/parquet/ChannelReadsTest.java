package dev.stagewrite.parquet;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChannelReadsTest {
  @Test
  void failedReadIsNoMalformedPageHeader(@TempDir Path directory) throws IOException {
    // Every read of a directory fails.
    try (FileChannel channel = FileChannel.open(directory)) {
      assertThatThrownBy(new PageHeaderReader(channel)::readHeader)
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("Cannot read a local file");
    }
  }
}
