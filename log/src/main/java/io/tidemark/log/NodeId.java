package io.tidemark.log;

import java.util.Comparator;

/**
 * One machine that has held a member's name. Its successor has the same name and a higher
 * generation, so the two are never taken for each other. The founding members are generation 0.
 */
public record NodeId(String name, int generation) implements Comparable<NodeId> {
  private static final Comparator<NodeId> ORDER =
      Comparator.comparing(NodeId::name).thenComparingInt(NodeId::generation);

  public NodeId {
    if (generation < 0) {
      throw new IllegalArgumentException("negative generation " + generation);
    }
  }

  @Override
  public int compareTo(NodeId other) {
    return ORDER.compare(this, other);
  }

  /** A vote is stored in this form. */
  @Override
  public String toString() {
    return generation == 0 ? name : name + "#" + generation;
  }
}
