package io.tidemark.server.heads;

import io.tidemark.server.identity.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.security.interfaces.EdECPrivateKey;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An Ed25519 key in a PEM file that only its owner can read. It never leaves its machine. */
public final class SigningKeyFile {
  private static final Logger LOG = LoggerFactory.getLogger(SigningKeyFile.class);

  private SigningKeyFile() {}

  public static NoteSigner read(Path file) throws IOException {
    try {
      if (Pem.readKey(file) instanceof EdECPrivateKey key) {
        return new NoteSigner(new Ed25519PrivateKeyParameters(key.getBytes().orElseThrow()));
      }
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw new IOException(file + " is damaged", e);
    }
    throw new IOException(file + " is not an Ed25519 key");
  }

  public static NoteSigner create(Path file) throws IOException {
    try {
      Pem.writeKey(file, KeyPairGenerator.getInstance("Ed25519").generateKeyPair().getPrivate());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this Java lacks Ed25519", e);
    }
    return read(file);
  }

  /**
   * The key in a node's data folder. No fault of that file keeps the node from starting: it takes a
   * new key, which the other voters then vouch for.
   */
  public static NoteSigner ofNode(Path dataFolder) {
    Path file = dataFolder.resolve("signing.key");
    try {
      return Files.notExists(file) ? create(file) : readOrReplace(file);
    } catch (IOException e) {
      LOG.warn("This node's key for receipts lasts only until it stops: {}", e.toString());
      return NoteSigner.fresh();
    }
  }

  private static NoteSigner readOrReplace(Path file) throws IOException {
    var _ = Files.readAllBytes(file); // A read error may pass, so it must not cost the key.
    try {
      return read(file);
    } catch (IOException e) {
      LOG.warn("This node takes a new key for receipts: {}", e.getMessage());
      return create(file);
    }
  }
}
