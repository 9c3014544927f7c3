package io.tidemark.store.history;

import io.tidemark.api.TxId;

/** What of a {@link Pin} outlasts a restart. */
public record OwnedPin(long id, String owner, TxId version) {}
