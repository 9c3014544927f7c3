package io.tidemark.replica.message;

import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A request that another node could not run early. The leader's own proposer runs it, so that it
 * takes its caller's turn and credit like any other.
 *
 * @param term the only term in which it may be sequenced
 * @param backedUp whether the request must wait until its caller's earlier results have left
 * @param answer to be called once, on the core thread
 */
public record Delegated(
    long term, Request request, BooleanSupplier backedUp, Consumer<Outcome> answer) {}
