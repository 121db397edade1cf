package dev.stagewrite.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.UserRights;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The format of the users file, and what its prefixes cover. */
class UsersFileTest {
  private static final String VALID_TEXT =
      "{'users': [{'name': 'ann', 'tokenSha256': 'HASH', 'read': ['s3://warehouse/', 'iceberg://lake'], 'write': ['s3://warehouse/billing', 's3://other/sales/totals']}]}";

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "s3://warehouse/billing, true, true",
    "s3://warehouse/billing/invoices/_jobs/job/profile, true, true",
    "s3://warehouse/billing2/invoices, true, false",
    "s3://warehouse/billing/../payroll, false, false",
    "s3://warehouse/payroll/t/_jobs/job/profile, false, false",
    "s3://warehouse/payroll/t/_exchange/job/0, false, false",
    "s3://warehouse/payroll/t/data/stagewrite-inspection-1/0/0.parquet, false, false",
    "s3://warehouse/_users/ann/_scripts/nightly, true, true",
    "s3://warehouse/_users/anna/_scripts/nightly, false, false",
    "s3://warehouse/_queries/data/0.parquet, false, false",
    "s3://warehouse/state/lease, false, false",
    "s3://warehouse2/table, false, false",
    "s3://other/sales/_views/totals, true, true",
    "s3://other/sales/_views/orders, false, false",
    "iceberg://lake/billing/invoices, true, false",
    "iceberg://lake2/billing/invoices, false, false",
    "/tmp/table, false, false"
  })
  void prefixesCoverWholeSegments(String uri, boolean canRead, boolean canWrite)
      throws IOException {
    UserRights rights = readUsers(VALID_TEXT).findUser("secret").orElseThrow();

    assertThat(rights.canRead(Location.parse(uri))).isEqualTo(canRead);
    assertThat(rights.canWrite(Location.parse(uri))).isEqualTo(canWrite);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'read' | 'reed' | line 1 is not JSON",
        "'write' | 'read' | line 1 is not JSON",
        "'HASH' | secret | line 1 is not JSON",
        "'HASH' | 'secret' | 64 hexadecimal digits",
        "'HASH' | ['HASH', 'HASH'] | is listed twice",
        "'ann' | '../ann' | must have 1 to 64",
        "]}]} | ]}, {'name': 'Ann'}]} | is listed twice",
        "s3://warehouse/billing | billing | an absolute path",
        "s3://warehouse/billing | s3://warehouse/* | an absolute path",
        "s3://warehouse/billing | s3:// | valid bucket name",
        "'iceberg://lake' | null | an absolute path"
      })
  void refusesInvalidFile(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> readUsers(VALID_TEXT.replace(original, replacement)))
        .hasMessageContainingAll("users.json", expectedMessage)
        .hasMessageNotContaining("secret");
  }

  @Test
  void keepsLastValidContent() throws IOException {
    UserDirectory users = readUsers(VALID_TEXT);

    writeFile("");
    users.reloadUsers();
    Files.delete(directory.resolve("users.json"));
    users.reloadUsers();
    assertThat(users.findUser("secret")).isPresent();
    assertThat(users.isCurrent()).isFalse();

    writeFile("{'users': []}");
    users.reloadUsers();
    assertThat(users.findUser("secret")).isEmpty();
    assertThat(users.isCurrent()).isTrue();
  }

  private UserDirectory readUsers(String text) throws IOException {
    return UserDirectory.readFile(
        writeFile(text), Location.parse("s3://warehouse"), Location.parse("s3://warehouse/state"));
  }

  private Path writeFile(String text) throws IOException {
    return Files.writeString(
        directory.resolve("users.json"),
        text.replace('\'', '"').replace("HASH", Digests.computeSha256("secret".getBytes(UTF_8))));
  }
}
