package io.tidemark.api.procedure;

import io.tidemark.api.Bytes;
import io.tidemark.api.Names;
import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/**
 * A secondary index. The store writes its entries in the same transaction as the row, so they
 * commit and roll back together. Whoever {@code readRule} lets read an index key sees the rows
 * under it.
 */
public record Index(String name, Extractor extractor, ReadRule readRule) {
  public Index {
    Names.require("index", name);
  }

  /** An index whose keys members read under {@link ReadRule#OWNER}. */
  public static Index of(String name, Extractor extractor) {
    return new Index(name, extractor, ReadRule.OWNER);
  }

  /**
   * Derives the index key from a row and from nothing else. It is {@link Serializable} only so that
   * an embedded store can tell one lambda from another, with the values that each has captured. One
   * that cannot be serialized works too, but that store then checks its index at every opening.
   */
  @FunctionalInterface
  public interface Extractor extends Serializable {
    /** The row's index key, or null to leave the row out. */
    @Nullable Bytes indexKey(Bytes key, Bytes value);
  }
}
