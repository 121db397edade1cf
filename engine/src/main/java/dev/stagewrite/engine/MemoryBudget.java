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

  /** The default for all engines together, which a {@link MemoryPool} divides. */
  public static final long ENGINE_BYTES = MACHINE_BYTES / 2;

  /** Fetched files and exchange segments in the memory file system. */
  public static final long FETCHED_BYTES = MACHINE_BYTES / 8;

  /** The rows and pages that the running batches are encoding. */
  public static final long ENCODER_HEAP_BYTES = HEAP_BYTES / 5 * 2;

  /** The results that wait for the store. */
  public static final long UPLOAD_HEAP_BYTES = HEAP_BYTES / 4;

  /**
   * The stored size of the Parquet footers that are being parsed, which take many times as much.
   */
  public static final long FOOTER_HEAP_BYTES = HEAP_BYTES / 80;

  private MemoryBudget() {}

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
