package io.tidemark.server.front.heads;

import io.tidemark.replica.receipt.ReceiptIssuer;

/** The heads that clients show a node, those that it gives them, and its proofs against heads. */
public record Heads(ShownHeads shown, GivenHeads given, ReceiptIssuer receipts) {}
