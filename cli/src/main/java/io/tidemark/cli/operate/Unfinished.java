package io.tidemark.cli.operate;

import java.io.IOException;

/** The cluster has committed a command's change, and the rest of the command has failed. */
public final class Unfinished extends IOException {
  private static final long serialVersionUID = 1;

  /** What a command has left to do once its change is Committed. */
  interface Rest {
    void run() throws IOException;
  }

  Unfinished(String done, Exception cause) {
    super("%s, but the rest failed (%s). Repeat the command".formatted(done, why(cause)), cause);
  }

  /** Runs the rest, so that no failure of it passes for a command that had no effect. */
  static void after(String done, Rest rest) throws Unfinished {
    try {
      rest.run();
    } catch (IOException | RuntimeException e) {
      throw new Unfinished(done, e);
    }
  }

  private static String why(Exception cause) {
    String message = cause.getMessage();
    return message == null || cause instanceof IOException ? cause.toString() : message;
  }
}
