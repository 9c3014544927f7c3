package io.tidemark.cli.receipt;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.receipt.NoteKey;
import io.tidemark.cli.user.WriterLock;
import io.tidemark.server.heads.NoteSigner;
import io.tidemark.server.heads.SigningKeyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A notary's key and memory, which one process at a time may use. */
final class NotaryFolder implements AutoCloseable {
  private static final String MEMORY = "memory.json";
  private static final String KEY = "notary.key";

  private final Path folder;
  private final WriterLock lock;

  /** Two heads that do not continue each other, each with the signatures of its voters. */
  private record Evidence(String policy, @Nullable String signedLast, String shown) {}

  NotaryFolder(Path folder) throws IOException {
    this.folder = Files.createDirectories(folder);
    lock = WriterLock.take(folder.resolve("lock"), "another notary is using " + folder);
  }

  /** Empty for a new notary. One that has a key must have its memory, or it could sign a fork. */
  Optional<NotaryMemory> memory() throws IOException {
    Path file = folder.resolve(MEMORY);
    String advice = ", so this key could sign two histories. Begin a new notary in another folder";
    if (!Files.exists(file)) {
      if (Files.exists(folder.resolve(KEY))) {
        throw new IOException(file + " is missing" + advice);
      }
      return Optional.empty();
    }
    try {
      return Optional.of(Json.read(Bytes.wrap(Files.readAllBytes(file)), NotaryMemory.class));
    } catch (TidemarkException e) {
      throw new IOException(file + " is damaged" + advice, e);
    }
  }

  void remember(NotaryMemory memory) {
    ReceiptFiles.writeDurably(folder.resolve(MEMORY), Json.write(memory));
  }

  /** Makes the key at the first call. Store the memory before that. */
  NoteSigner key() throws IOException {
    Path file = folder.resolve(KEY);
    return Files.exists(file) ? SigningKeyFile.read(file) : SigningKeyFile.create(file);
  }

  void publish(NoteKey key) {
    ReceiptFiles.writeDurably(folder.resolve("notary.pub"), Bytes.utf8(key + "\n"));
  }

  /** Where the proof is kept that the voters of this epoch have signed two histories. */
  Path forkFile(Epoch epoch) {
    return folder.resolve("fork-" + epoch.history() + "-" + epoch.firstTerm() + ".json");
  }

  Path breakFile(String name) {
    return folder.resolve("break-" + name + ".json");
  }

  void keepEvidence(Path file, NotaryMemory memory, HeadNote shown) {
    ReceiptFiles.writeDurably(
        file,
        Json.write(
            new Evidence(
                memory.policy(),
                memory.lastHeadOf(shown.head().epoch()),
                shown.encode().asUtf8())));
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
