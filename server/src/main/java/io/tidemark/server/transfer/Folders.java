package io.tidemark.server.transfer;

import io.tidemark.store.engine.rocks.files.StateFolder;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** Where transfers keep their files, inside the data folder and so on the engine's disk. */
record Folders(Path data) {
  Path root() {
    return data.resolve("transfer");
  }

  Path outgoing() {
    return root().resolve("outgoing");
  }

  Path incoming() {
    return root().resolve("incoming");
  }

  /** Where the node's own state has its files. */
  Path state() {
    return new StateFolder(data.resolve("engine")).database();
  }

  Path mosaic() {
    return root().resolve("mosaic");
  }

  Path rewound() {
    return root().resolve("rewound");
  }

  static void deleteTree(Path folder) {

    try {
      Trees.delete(folder);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + folder, e);
    }
  }
}
