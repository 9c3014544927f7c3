package io.tidemark.replica.read;

/** Which version a read sees. */
public enum ReadView {
  /** The newest that this node may show, which may still be undone. */
  CURRENT,
  /** The newest that this node knows to be committed. */
  COMMITTED,
  /** A committed one that includes everything reported Committed before the read began. */
  LINEARIZABLE
}
