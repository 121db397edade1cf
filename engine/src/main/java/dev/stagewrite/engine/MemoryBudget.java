package dev.stagewrite.engine;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;

/** How a process divides the machine's memory and its heap among their users. */
public final class MemoryBudget {
  /** The value of {@code -XX:MaxRAM}, or else the memory of the container or the machine. */
  public static final long MACHINE_BYTES = readMachineBytes();

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /**
   * What a worker's supervisor, the code of its engine's JVM and DuckDB's untracked allocations
   * take whatever the machine's size (journal/worker-memory.md).
   */
  private static final long FIXED_OVERHEAD_BYTES = 448L << 20;

  /** The part of {@link #FIXED_OVERHEAD_BYTES} that the supervisor takes. */
  private static final long SUPERVISOR_BYTES = 192L << 20;

  /** The default for all engines together, which a {@link MemoryPool} divides. */
  public static final long ENGINE_BYTES = computeEngineBytes(MACHINE_BYTES);

  /** Fetched files and exchange segments in the memory file system. */
  public static final long FETCHED_BYTES = computeFetchedBytes(MACHINE_BYTES);

  /** The rows and pages that the running batches are encoding. */
  public static final long ENCODER_HEAP_BYTES = HEAP_BYTES / 5 * 2;

  /** The results that wait for the store. */
  public static final long UPLOAD_HEAP_BYTES = HEAP_BYTES / 4;

  /**
   * The stored size of the Parquet footers that are being parsed, which take many times as much.
   */
  public static final long FOOTER_HEAP_BYTES = HEAP_BYTES / 80;

  private MemoryBudget() {}

  /**
   * Returns the anonymous memory that a worker's engine processes may have together. It exceeds the
   * machine's only if the configured {@code engineBytes} and heap do.
   */
  public static long computeProcessLimitBytes(long engineBytes) {
    return Math.max(MACHINE_BYTES - FETCHED_BYTES, engineBytes + HEAP_BYTES + FIXED_OVERHEAD_BYTES)
        - SUPERVISOR_BYTES;
  }

  /** Returns a half, or what the JVM's default heap of a quarter and the overhead leave. */
  static long computeEngineBytes(long machineBytes) {
    return Math.min(machineBytes / 2, computeAvailableBytes(machineBytes));
  }

  /** Returns an eighth, or what the engines leave: fetched input can use the disk instead. */
  static long computeFetchedBytes(long machineBytes) {
    return Math.min(
        machineBytes / 8, computeAvailableBytes(machineBytes) - computeEngineBytes(machineBytes));
  }

  private static long computeAvailableBytes(long machineBytes) {
    return Math.max(0, machineBytes - machineBytes / 4 - FIXED_OVERHEAD_BYTES);
  }

  private static long readMachineBytes() {
    VMOption option =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).getVMOption("MaxRAM");
    return option.getOrigin() == VMOption.Origin.VM_CREATION
            || option.getOrigin() == VMOption.Origin.ENVIRON_VAR
        ? Long.parseLong(option.getValue())
        : ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getTotalMemorySize();
  }
}
