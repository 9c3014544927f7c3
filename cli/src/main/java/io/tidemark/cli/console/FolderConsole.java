package io.tidemark.cli.console;

import io.tidemark.admin.ConsoleService;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import picocli.CommandLine;

/** A console on any free port, with the certificate of the folder's administrator. */
public final class FolderConsole implements ConsoleService {
  @Override
  public URI open(Path folder) throws IOException {
    return CommandLine.populateCommand(
            new ConsoleCommand(), "--dir=" + folder, "--port=0", "--no-heads")
        .start()
        .address();
  }
}
