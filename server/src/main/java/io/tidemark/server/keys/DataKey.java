package io.tidemark.server.keys;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** One key of 256 bits. A wrapped one is unwrapped at its first use. Thread-safe. */
public final class DataKey {
  public static final int BYTES = 32;

  /** The length of an {@link #id}, in bytes. */
  public static final int ID_BYTES = 8;

  /** A key as only a service can read it. */
  record Wrapped(KeyService service, Bytes bytes) {}

  private final String fingerprint;
  private final @Nullable Wrapped wrapped;
  private byte @Nullable [] secret;

  DataKey(byte[] secret) {
    this.fingerprint = fingerprintOf(secret);
    this.wrapped = null;
    this.secret = secret;
  }

  DataKey(String fingerprint, Wrapped wrapped) {
    this.fingerprint = fingerprint;
    this.wrapped = wrapped;
  }

  static DataKey generate() {
    byte[] secret = new byte[BYTES];
    new SecureRandom().nextBytes(secret);
    return new DataKey(secret);
  }

  /** 64 hexadecimal digits that tell keys apart, and nothing else about them. */
  public String fingerprint() {
    return fingerprint;
  }

  /** The start of the fingerprint, by which files and people name the key. */
  public String id() {
    return fingerprint.substring(0, 2 * ID_BYTES);
  }

  /** The first call may wait for the key service, and fails if that does. */
  public synchronized byte[] secret() throws IOException {
    if (secret == null) {
      KeyService service = requireNonNull(wrapped).service();
      byte[] given;
      try {
        given = service.unwrap(wrapped.bytes());
      } catch (IOException e) {
        throw new MissingKeyException(e);
      }
      if (given.length != BYTES || !fingerprintOf(given).equals(fingerprint)) {
        throw new MissingKeyException(
            "%s did not unwrap key %s to the bytes that it had wrapped"
                .formatted(service.program(), id()));
      }
      secret = given;
    }
    return secret;
  }

  /** This key under a service, which must show that it can unwrap it; or with none, in plain. */
  DataKey wrappedBy(@Nullable KeyService service) throws IOException {
    if (service == null) {
      return new DataKey(secret());
    }
    var key = new DataKey(fingerprint, new Wrapped(service, service.wrap(secret())));
    var _ = key.secret();
    return key;
  }

  /** Its line in a keyring's file. */
  String line() throws IOException {
    return wrapped == null
        ? HexFormat.of().formatHex(secret())
        : fingerprint + " " + Base64.getEncoder().encodeToString(wrapped.bytes().array());
  }

  private static String fingerprintOf(byte[] secret) {
    return Hashing.hmacSha256(secret).hashString("fingerprint", UTF_8).toString();
  }
}
