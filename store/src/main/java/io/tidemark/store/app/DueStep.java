package io.tidemark.store.app;

import io.tidemark.store.txn.Operation;

/**
 * A transaction that an upgrade waits for. Steps with different names touch different rows, and so
 * can run at the same time.
 */
public record DueStep(String name, Operation operation) {}
