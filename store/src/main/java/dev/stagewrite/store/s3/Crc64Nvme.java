package dev.stagewrite.store.s3;

import java.util.stream.LongStream;
import java.util.zip.Checksum;

/** CRC-64/NVME, the default checksum of the AWS CLI and of the C++ SDK in pyarrow. */
final class Crc64Nvme implements Checksum {
  private static final long REFLECTED_POLYNOMIAL = 0x9a6c9329ac4bc9b5L;
  private static final long[] TABLE =
      LongStream.range(0, 256).map(Crc64Nvme::computeTableEntry).toArray();
  private long register = -1;

  private static long computeTableEntry(long index) {
    long entry = index;
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      entry = (entry >>> 1) ^ (-(entry & 1) & REFLECTED_POLYNOMIAL);
    }
    return entry;
  }

  @Override
  public void update(int value) {
    register = TABLE[(int) (register ^ value) & 0xff] ^ (register >>> Byte.SIZE);
  }

  @Override
  public void update(byte[] data, int offset, int length) {
    for (int index = offset; index < offset + length; index++) {
      update(data[index]);
    }
  }

  @Override
  public long getValue() {
    return ~register;
  }

  @Override
  public void reset() {
    register = -1;
  }
}
