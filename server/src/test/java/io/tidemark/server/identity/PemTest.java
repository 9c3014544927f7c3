package io.tidemark.server.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.security.Security;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PemTest {
  @Test
  void aKeyIsReadAlikeWhileAnotherLibraryHasRegisteredItsProvider(@TempDir Path folder)
      throws Exception {
    Path file = folder.resolve("node.key");
    Pem.writeKey(file, KeyPairGenerator.getInstance("EC").generateKeyPair().getPrivate());
    Security.addProvider(new BouncyCastleProvider());
    try {
      assertThat(Pem.readKey(file).getAlgorithm()).isEqualTo("EC");
    } finally {
      Security.removeProvider(BouncyCastleProvider.PROVIDER_NAME);
    }
  }
}
