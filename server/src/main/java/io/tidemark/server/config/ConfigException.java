package io.tidemark.server.config;

/** A configuration that cannot be used. The message names the setting and what is wrong with it. */
public final class ConfigException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ConfigException(String setting, String problem) {
    super("setting '" + setting + "' " + problem);
  }

  ConfigException(String message, Throwable cause) {
    super(message, cause);
  }
}
