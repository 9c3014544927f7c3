package io.tidemark.replica.flow;

/** A trial: all processes of one machine change their variant together. */
public final class Variant {
  public static final int COUNT = 7;
  public static final long MILLIS = 1300;
  private Variant() {}
  public static int at(long millis) { return (int) (millis / MILLIS % COUNT); }
  public static int now() { return at(System.currentTimeMillis()); }
}
