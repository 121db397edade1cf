package dev.stagewrite.core.storage;

import dev.stagewrite.core.StagewriteException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The settings that only stores other than the bundled one have.
 *
 * @param usesPathStyle whether a custom endpoint takes the bucket in the path, not in the host name
 * @param encryption the value of {@code x-amz-server-side-encryption} for new objects
 */
public record SdkOptions(
    boolean usesPathStyle,
    boolean isRequesterPays,
    @Nullable String encryption,
    @Nullable String kmsKeyId) {
  /** The options that the bundled store supports. */
  public static final SdkOptions DEFAULT = fromVariables(Map.of());

  /** Reads the variables that docs/s3-api.md lists. */
  public static SdkOptions fromVariables(Map<String, String> variables) {
    String kmsKeyId = S3Settings.findVariable(variables, "STAGEWRITE_S3_KMS_KEY_ID").orElse(null);
    String encryption =
        S3Settings.findVariable(variables, "STAGEWRITE_S3_ENCRYPTION")
            .orElse(kmsKeyId == null ? null : "aws:kms");
    if (encryption != null
        && !encryption.matches("aws:kms(:dsse)?")
        && !(encryption.equals("AES256") && kmsKeyId == null)) {
      throw StagewriteException.ofInvalidInput(
          "STAGEWRITE_S3_ENCRYPTION must be aws:kms, aws:kms:dsse or, without STAGEWRITE_S3_KMS_KEY_ID, AES256, but is '%s'",
          encryption);
    }
    return new SdkOptions(
        readBoolean(variables, "STAGEWRITE_S3_PATH_STYLE", true),
        readBoolean(variables, "STAGEWRITE_S3_REQUESTER_PAYS", false),
        encryption,
        kmsKeyId);
  }

  /** Returns the variables that select {@code encryption}. An empty {@code kmsKeyId} is none. */
  public static Map<String, String> toEncryptionVariables(String encryption, String kmsKeyId) {
    return Map.of("STAGEWRITE_S3_ENCRYPTION", encryption, "STAGEWRITE_S3_KMS_KEY_ID", kmsKeyId);
  }

  private static boolean readBoolean(
      Map<String, String> variables, String name, boolean defaultValue) {
    String text = S3Settings.findVariable(variables, name).orElse(Boolean.toString(defaultValue));
    if (!text.matches("(?i)true|false")) {
      throw StagewriteException.ofInvalidInput("%s must be true or false, but is '%s'", name, text);
    }
    return Boolean.parseBoolean(text);
  }
}
