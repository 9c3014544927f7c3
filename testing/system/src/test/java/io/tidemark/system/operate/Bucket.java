package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.Await;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.system.release.Programs;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A bucket in a SeaweedFS server that listens on loopback only, and reports to nobody. */
final class Bucket implements AutoCloseable {
  private static final String ACCESS_KEY = "test-access";
  private static final String SECRET_KEY = "test-secret";

  /** With these, a JVM's SDK looks nowhere else for credentials. */
  static final Map<String, String> PROPERTIES =
      Map.of(
          "aws.accessKeyId", ACCESS_KEY,
          "aws.secretAccessKey", SECRET_KEY,
          "aws.disableEc2Metadata", "true");

  static final List<String> JVM_OPTIONS =
      PROPERTIES.entrySet().stream()
          .map(each -> "-D" + each.getKey() + "=" + each.getValue())
          .toList();

  /** The same for a command. */
  static final String ENV =
      "env AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s AWS_EC2_METADATA_DISABLED=true "
          .formatted(ACCESS_KEY, SECRET_KEY);

  private final Shell shell;
  private final Shell.Job server;
  private final URI endpoint;

  Bucket(Path folder) throws IOException {
    Programs.assumeInstalled("weed");
    Files.writeString(
        Files.createDirectories(folder).resolve("s3.json"),
        """
        {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}"""
            .formatted(ACCESS_KEY, SECRET_KEY));
    var command =
        new StringBuilder(
            "weed server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false"
                + " -master.volumeSizeLimitMB=256 -volume.max=32 -volume.minFreeSpace=64MiB"
                + " -filer.localSocket=filer.sock -s3 -s3.ip.bind=127.0.0.1 -s3.config=s3.json"
                + " -s3.localSocket=s3.sock -s3.port.iceberg=0");
    int s3Port = 0;
    for (String part : List.of("master", "volume", "filer", "s3")) {
      s3Port = Ports.find(1);
      command.append(" -%s.port=%d -%1$s.port.grpc=%d".formatted(part, s3Port, Ports.find(1)));
    }
    endpoint = URI.create("http://127.0.0.1:" + s3Port);
    shell = new Shell(folder);
    server = shell.start(command.toString());
    try (S3Client s3 =
        S3Client.builder()
            .endpointOverride(endpoint)
            .region(Region.US_EAST_1)
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)))
            .build()) {
      Await.until(
          "the bucket", Duration.ofMinutes(2), () -> !server.process().isAlive() || create(s3));
      assertThat(server.process().isAlive()).as(server.output()).isTrue();
    } catch (RuntimeException | AssertionError e) {
      close();
      throw e;
    }
  }

  URI url() {
    return URI.create("s3://archive/prod?region=us-east-1&endpoint=" + endpoint);
  }

  /** Freezes or thaws the server, which then takes connections and answers none. */
  void freeze(boolean frozen) throws IOException {
    shell.ok("sh -c 'kill -%s %d'".formatted(frozen ? "STOP" : "CONT", server.process().pid()));
  }

  @Override
  public void close() {
    server.close();
  }

  private static boolean create(S3Client s3) {
    try {
      if (s3.listBuckets().buckets().isEmpty()) {
        s3.createBucket(bucket -> bucket.bucket("archive"));
      }
      s3.putObject(
          put -> put.bucket("archive").key("ready"), RequestBody.fromBytes(new byte[100_000]));
      return true;
    } catch (SdkException _) {
      return false;
    }
  }
}
