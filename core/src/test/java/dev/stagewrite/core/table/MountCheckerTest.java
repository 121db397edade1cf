package dev.stagewrite.core.table;

import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.stagewrite.core.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;

class MountCheckerTest {
  private static final List<String> MOUNTS =
      List.of(
          "/dev/sda1 / ext4 rw 0 0",
          "systemd-1 /mnt/a\\040b autofs rw 0 0",
          "server:/a /mnt/a\\040b nfs4 rw,vers=4.2,hard,proto=tcp,local_lock=none 0 0",
          "/dev/sdb1 /mnt/a\\040b/disk xfs rw 0 0",
          "server:/b /mnt/old nfs rw,vers=3,soft,nolock,local_lock=all 0 0",
          "server:/c /mnt/safe nfs4 rw,vers=4.1,acregmin=0,acregmax=0,acdirmin=0,acdirmax=0,hard,lookupcache=none,local_lock=none 0 0");

  @Test
  void namesMissingOptionsOfInnermostMount() {
    assertFailure(
        () -> MountChecker.checkMounts("/mnt/a b/invoices", MOUNTS),
        ErrorCode.INVALID_INPUT,
        "with: lookupcache=none,actimeo=0");
    assertFailure(
        () -> MountChecker.checkMounts("/mnt/old", MOUNTS),
        ErrorCode.INVALID_INPUT,
        "with: hard,lookupcache=none,local_lock=none,vers=4.1,actimeo=0");
    for (String path : List.of("/mnt/a b/disk/invoices", "/mnt/older", "/mnt/safe/invoices")) {
      assertThatNoException().isThrownBy(() -> MountChecker.checkMounts(path, MOUNTS));
    }
  }
}
