package io.tidemark.cli.user;

import io.tidemark.api.TidemarkException;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Carries heads from one command to the next, also from one that Ctrl-C ends. */
final class CommandHeads {
  private static final Duration SIGNATURE_PATIENCE = Duration.ofMillis(500);

  private static final Pattern ABOUT_HEADS = Pattern.compile("your heads? ");

  private final HeadFile file;
  private final TidemarkClient client;
  private final Consumer<String> warn;
  private final Thread onSignal = new Thread(this::save);

  /** {@code client} began with the file's heads. */
  CommandHeads(HeadFile file, TidemarkClient client, Consumer<String> warn) {
    this.file = file;
    this.client = client;
    this.warn = warn;
    Runtime.getRuntime().addShutdownHook(onSignal);
  }

  /** Gets a signature for what the command was told is Committed, if one comes soon, and saves. */
  void finish() {
    if (client.heads().awaitsSignature()) {
      // Without one the unsigned head is kept, and the next command gets a signed one.
      client.signedHeadAsync(SIGNATURE_PATIENCE).handle((_, _) -> true).join();
    }
    save();
    try {
      Runtime.getRuntime().removeShutdownHook(onSignal);
    } catch (IllegalStateException e) {
      // The process is ending already, and the hook finds nothing new to save.
    }
  }

  static boolean mayHaveCaused(TidemarkException error) {
    return ABOUT_HEADS.matcher(error.getMessage()).find();
  }

  /** What to add to an error that the heads may have caused. */
  String hint() {
    return "this command's heads are kept in %s; --no-heads leaves them out".formatted(file.path());
  }

  void saveOrThrow() throws IOException {
    file.save(client.heads());
  }

  private void save() {
    try {
      saveOrThrow();
    } catch (IOException e) {
      warn.accept(
          "the heads were not saved in %s (%s); name another file with --heads"
              .formatted(file.path(), e));
    }
  }
}
