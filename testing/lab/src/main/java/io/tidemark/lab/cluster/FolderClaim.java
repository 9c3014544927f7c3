package io.tidemark.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A local cluster's hold on its folder. Starting rewrites every configuration there, so it must not
 * happen to a real cluster's folder, to one in use, or to data that other members agreed on.
 */
final class FolderClaim implements AutoCloseable {
  private final FileChannel file;

  FolderClaim(Path folder, List<String> members) throws IOException {
    Path path = Files.createDirectories(folder).resolve("local.lock");
    if (!Files.exists(path) && Files.exists(folder.resolve(ClusterFile.NAME))) {
      throw new IOException(folder + " belongs to a cluster that init made; choose another folder");
    }
    file = FileChannel.open(path, CREATE, READ, WRITE);
    try {
      if (file.tryLock() == null) {
        throw new IOException("a cluster is running in " + folder + " already");
      }
      String wanted = String.join(" ", members);
      String earlier = new String(Channels.newInputStream(file).readAllBytes(), UTF_8);
      if (earlier.isEmpty()) {
        file.write(UTF_8.encode(wanted));
      } else if (!earlier.equals(wanted)) {
        throw new IOException(folder + " holds a cluster of other nodes: " + earlier);
      }
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
