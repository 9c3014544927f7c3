package io.tidemark.api.json;

/**
 * Ends the fast path, because the input is wrong or merely unusual. It never leaves the package.
 */
final class LeftToJackson extends RuntimeException {
  private static final long serialVersionUID = 1L;

  static final LeftToJackson INSTANCE = new LeftToJackson();

  private LeftToJackson() {
    super(null, null, false, false);
  }

  static void unless(boolean isOrdinary) {
    if (!isOrdinary) {
      throw INSTANCE;
    }
  }
}
