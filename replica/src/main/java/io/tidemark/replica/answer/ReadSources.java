package io.tidemark.replica.answer;

import io.tidemark.replica.service.ReplicaService;
import io.tidemark.store.Catalogs;
import io.tidemark.store.Store;

/** The parts of a node that decide what a read may show. */
public interface ReadSources {
  ReplicaService replica();

  Store store();

  Catalogs catalog();

  Revocations revocations();
}
