package io.tidemark.server.archive;

import com.google.common.base.CharMatcher;
import com.google.common.io.ByteStreams;
import io.tidemark.server.config.ArchiveConfig;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.InvalidObjectStateException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Objects in a bucket. Credentials come from where the AWS SDK looks for them, as do the region and
 * the endpoint unless the URL's query names them.
 */
final class S3Store implements ObjectStore {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(3);

  /**
   * Two rounds of chunks leave more than as many again for copies of the state, and for readers.
   */
  private static final int CONNECTIONS = 5 * RoundSize.LARGEST;

  /** A bucket that is down fails within about a second. One that throttles gets over a minute. */
  private static final RetryStrategy RETRIES =
      AwsRetryStrategy.standardRetryStrategy().toBuilder()
          .maxAttempts(12)
          .circuitBreakerEnabled(false)
          .backoffStrategy(
              BackoffStrategy.exponentialDelay(Duration.ofMillis(20), Duration.ofMillis(100)))
          .throttlingBackoffStrategy(
              BackoffStrategy.exponentialDelayHalfJitter(
                  Duration.ofMillis(250), Duration.ofSeconds(25)))
          .build();

  /** The statuses with which various servers refuse to overwrite a protected object. */
  private static final Set<Integer> REFUSALS = Set.of(400, 403, 405, 409, 412);

  private final Duration attemptTimeout;
  private final String bucket;
  private final String prefix;
  private final Map<String, String> options;
  private @Nullable S3Client client;

  S3Store(URI url) {
    this(url, ATTEMPT_TIMEOUT);
  }

  S3Store(URI url, Duration attemptTimeout) {
    this.attemptTimeout = attemptTimeout;
    String path = CharMatcher.is('/').trimFrom(url.getPath());
    bucket = url.getAuthority();
    prefix = path.isEmpty() ? "" : path + "/";
    options = ArchiveConfig.optionsOf(url);
  }

  @Override
  public void put(String name, byte[] content) throws IOException {
    putEach(List.of(name), content);
  }

  @Override
  public void putEach(List<String> names, byte[] content) throws IOException {
    var body =
        RequestBody.fromContentProvider(
            () -> new ByteArrayInputStream(content), content.length, "application/octet-stream");
    // A bucket with Object Lock refuses an upload without a digest, and every server knows MD5.
    String digest = Md5Utils.md5AsBase64(content);
    for (String name : names) {
      var _ =
          call(
              s3 ->
                  s3.putObject(
                      put -> put.bucket(bucket).key(prefix + name).contentMD5(digest), body));
    }
  }

  @Override
  public byte[] get(String name) throws IOException {
    return getRange(name, null);
  }

  @Override
  public byte[] get(String name, int offset, int length) throws IOException {
    return getRange(name, "bytes=" + offset + "-" + (offset + length - 1));
  }

  private byte[] getRange(String name, @Nullable String range) throws IOException {
    try {
      return call(
          s3 ->
              s3.getObject(
                  get -> get.bucket(bucket).key(prefix + name).range(range), S3Store::bodyOf));
    } catch (RefusedException e) {
      throw e.getCause() instanceof InvalidObjectStateException
          ? DamagedObjectException.unreadable(
              name,
              new IOException("it is in a cold storage class, and must be brought back first", e))
          : e;
    }
  }

  /** The SDK's own way copies a body three times over, as it ignores the length. */
  private static byte[] bodyOf(GetObjectResponse response, InputStream in) {
    try {
      Long length = response.contentLength();
      if (length == null) {
        return in.readAllBytes();
      }
      byte[] body = new byte[Math.toIntExact(length)];
      ByteStreams.readFully(in, body);
      return body;
    } catch (IOException e) {
      throw RetryableException.create("the download broke off: " + e.getMessage(), e);
    }
  }

  @Override
  public List<String> list(String folder, String after, int limit) throws IOException {
    return call(
        s3 ->
            s3
                .listObjectsV2Paginator(
                    list ->
                        list.bucket(bucket)
                            .prefix(prefix + folder)
                            .startAfter(after.isEmpty() ? null : prefix + after)
                            .maxKeys(limit))
                .contents()
                .stream()
                .map(S3Object::key)
                .filter(key -> !key.endsWith("/")) // Consoles and copying tools mark folders so.
                .limit(limit)
                .map(key -> key.substring(prefix.length()))
                .toList());
  }

  @Override
  public void delete(String name) throws IOException {
    try {
      var _ = call(s3 -> s3.deleteObject(delete -> delete.bucket(bucket).key(prefix + name)));
    } catch (NoSuchFileException _) {
      // Google Cloud Storage says so of an object that is gone, where S3 reports success.
    }
  }

  @Override
  public synchronized void close() {
    if (client != null) {
      client.close();
    }
  }

  private <T> T call(Function<S3Client, T> request) throws IOException {
    try {
      return request.apply(client());
    } catch (NoSuchKeyException e) {
      throw new NoSuchFileException(e.getMessage());
    } catch (S3Exception e) {
      throw REFUSALS.contains(e.statusCode())
          ? new RefusedException(e)
          : new IOException(e.getMessage(), e);
    } catch (SdkException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Made at the first use, as finding a region or credentials may itself wait or fail. */
  private synchronized S3Client client() {
    if (client == null) {
      String endpoint = options.get("endpoint");
      // Every object is authenticated by its encryption, and other makers' servers often lack
      // these.
      S3ClientBuilder builder =
          S3Client.builder()
              .httpClientBuilder(Apache5HttpClient.builder().maxConnections(CONNECTIONS))
              .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
              .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
              .overrideConfiguration(
                  calls ->
                      calls
                          .apiCallAttemptTimeout(attemptTimeout)
                          .apiCallTimeout(CALL_TIMEOUT)
                          .retryStrategy(RETRIES))
              .forcePathStyle(
                  endpoint != null
                      || System.getenv("AWS_ENDPOINT_URL") != null
                      || System.getenv("AWS_ENDPOINT_URL_S3") != null);
      Optional.ofNullable(endpoint).map(URI::create).ifPresent(builder::endpointOverride);
      Optional.ofNullable(options.get("region")).map(Region::of).ifPresent(builder::region);
      client = builder.build();
    }
    return client;
  }
}
