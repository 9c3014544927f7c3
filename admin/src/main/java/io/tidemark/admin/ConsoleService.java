package io.tidemark.admin;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ServiceLoader;

/**
 * The command's web console, as a service, since a {@link Verb} is compiled without the command.
 */
public interface ConsoleService {
  static ConsoleService find() {
    return ServiceLoader.load(ConsoleService.class).findFirst().orElseThrow();
  }

  /** Serves the console of a cluster's folder until this process ends, and returns its address. */
  URI open(Path folder) throws IOException;
}
