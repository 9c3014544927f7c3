package io.tidemark.log.disk;

/** There was no space for a write. Part of it may have happened; repeating it is safe. */
public final class DiskFullException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DiskFullException(String where) {
    super("no space left for " + where);
  }
}
