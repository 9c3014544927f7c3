package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;

/** Ill-behaved clients that run beside the load, from when they are made until they are closed. */
interface Storm extends AutoCloseable {
  Storm NONE =
      new Storm() {
        @Override
        public void finish(ObjectNode figures) {}

        @Override
        public void close() {}
      };

  /** Checks what is left to check, and adds its figures. */
  void finish(ObjectNode figures);

  @Override
  void close();
}
