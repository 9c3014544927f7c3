package io.tidemark.replica.propose;

import io.tidemark.api.TidemarkException;
import io.tidemark.replica.lead.Slot;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Result;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One run of one write, and what it came to: an error, a prepared transaction, or bytes for the
 * leader and perhaps their result. Its {@link Runner} fills it in, and the proposer then reads it.
 */
final class Execution {
  /** How a write is made ready for its proposal. */
  enum Mode {
    /** This node leads, so the run is final, whatever it read and however it ended. */
    LEADING,
    /** The same, but the run is proposed as bytes if it can be. */
    LEADING_FLAT,
    /** Run it here as a head start, and propose the request itself if the run cannot travel. */
    EARLY,
    /** Propose the request itself. */
    UNRUN
  }

  private static final byte[] NONE = new byte[0];

  final Submission write;
  final Mode mode;

  @Nullable TidemarkException error;
  @Nullable Slot prepared;
  @Nullable Result result;

  /** An earlier attempt that this node has applied. */
  Outcome.@Nullable Applied duplicate;

  // Where its bytes lie. Later runs of the same batch only append to this array.
  byte[] array = NONE;
  int offset;
  int length;

  /** How long the run took. */
  long nanos;

  Execution(Submission write, Mode mode) {
    this.write = write;
    this.mode = mode;
  }

  /** What the run will cost the leader. */
  long bytes() {
    return prepared == null ? length : Objects.requireNonNull(prepared.run).bytes();
  }
}
