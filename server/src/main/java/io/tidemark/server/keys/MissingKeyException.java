package io.tidemark.server.keys;

import java.io.IOException;

/** This machine lacks a key, or cannot unwrap it. What is stored under that key may be sound. */
public final class MissingKeyException extends IOException {
  private static final long serialVersionUID = 1;

  public MissingKeyException(String message) {
    super(message);
  }

  MissingKeyException(IOException ofTheService) {
    super(ofTheService.getMessage(), ofTheService);
  }
}
