package dev.stagewrite.store.chunk;

import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Allocates buffers in the transparent huge pages of Linux, which the JDK cannot request. Direct
 * I/O pins each page and passes it to the disk as a separate segment (journal/store-direct-io.md).
 */
final class HugePages {
  private static final int PAGE_BYTES = 2 << 20;
  private static final int PROT_READ_WRITE = 0x3;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final long MAP_FAILED = -1;
  private static final int MADV_HUGEPAGE = 14;
  private static final Cleaner CLEANER = Cleaner.create();
  private static final @Nullable NativeLibrary LIBC = loadLibrary();

  private HugePages() {}

  private static @Nullable NativeLibrary loadLibrary() {
    if (!Platform.isLinux() || !Platform.is64Bit()) {
      return null;
    }
    // By default JNA creates a directory in the user's home, and runs ldconfig.
    System.getProperties().putIfAbsent("jna.tmpdir", System.getProperty("java.io.tmpdir"));
    System.getProperties().putIfAbsent("jna.platform.library.path", "");
    try {
      return NativeLibrary.getProcess();
    } catch (LinkageError e) {
      LoggerFactory.getLogger(HugePages.class).warn("cannot use huge pages: {}", e.toString());
      return null;
    }
  }

  /** Returns a buffer that the garbage collector frees, or empty if none can be mapped. */
  static Optional<ByteBuffer> allocateBuffer(int sizeBytes) {
    if (LIBC == null) {
      return Optional.empty();
    }
    // The padding for the alignment is never touched, so it takes no memory.
    long mappedBytes = (long) sizeBytes + PAGE_BYTES;
    long address =
        callFunction(LIBC, "mmap", 0L, mappedBytes, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
    if (address == MAP_FAILED) {
      return Optional.empty();
    }
    // If this fails, the mapping has ordinary pages.
    callFunction(LIBC, "madvise", address, mappedBytes, MADV_HUGEPAGE);
    ByteBuffer buffer =
        new Pointer(address).getByteBuffer(Math.floorMod(-address, PAGE_BYTES), sizeBytes);
    CLEANER.register(buffer, () -> callFunction(LIBC, "munmap", address, mappedBytes));
    return Optional.of(buffer);
  }

  private static long callFunction(NativeLibrary library, String name, Object... arguments) {
    return library.getFunction(name).invokeLong(arguments);
  }
}
