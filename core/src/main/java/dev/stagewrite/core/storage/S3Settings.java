package dev.stagewrite.core.storage;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/**
 * How to reach S3.
 *
 * @param endpoints equivalent endpoints of one store; empty for AWS
 */
public record S3Settings(List<URI> endpoints, String region, AwsCredentialsProvider credentials) {
  /** Reads {@code STAGEWRITE_S3_ENDPOINTS} and the standard {@code AWS_*} variables. */
  public static S3Settings fromVariables(Map<String, String> variables) {
    String endpoints =
        variables.getOrDefault(
            "STAGEWRITE_S3_ENDPOINTS", variables.getOrDefault("AWS_ENDPOINT_URL", ""));
    String accessKey = variables.get("AWS_ACCESS_KEY_ID");
    String secretKey = variables.get("AWS_SECRET_ACCESS_KEY");
    String sessionToken = variables.get("AWS_SESSION_TOKEN");
    AwsCredentialsProvider credentials =
        accessKey == null || secretKey == null
            ? DefaultCredentialsProvider.builder().build()
            : StaticCredentialsProvider.create(
                sessionToken == null
                    ? AwsBasicCredentials.create(accessKey, secretKey)
                    : AwsSessionCredentials.create(accessKey, secretKey, sessionToken));
    return new S3Settings(
        Stream.of(endpoints.split(","))
            .map(String::strip)
            .filter(text -> !text.isEmpty())
            .map(URI::create)
            .toList(),
        variables.getOrDefault("AWS_REGION", "us-east-1"),
        credentials);
  }
}
