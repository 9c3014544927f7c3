package io.tidemark.store.engine.rocks.read;

import com.google.common.collect.Sets;
import java.util.EnumSet;
import java.util.Set;

/**
 * The ways in which a read avoids work. A node takes them all. None may change an answer, which a
 * test checks by turning each off.
 */
public enum Shortcut {
  /** Small values, and that a small key is absent, come from the hot cache. */
  HOT_CACHE,
  /** Large values that were lately used come from their cache. */
  LARGE_VALUE_CACHE,
  /** A key beyond its owner's greatest is absent. */
  FRONTIERS,
  /** A scan jumps over ranges that it knows to hold only deletes. */
  GAPS,
  /** A page of an earlier version comes from the slice that the last page read. */
  PAST_SLICES,
  /** A read of an earlier version leaves out undo runs and age bands that cannot matter. */
  UNDO_PRUNING,
  /** A flush leaves out the delete of a key that, as the log says, was absent before its buffer. */
  FLEETING_KEYS;

  public static final Set<Shortcut> ALL = Sets.immutableEnumSet(EnumSet.allOf(Shortcut.class));
}
