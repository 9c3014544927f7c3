package io.tidemark.server.front.heads;

/** The two directions in which heads pass between a node and its clients. */
public record Heads(ShownHeads shown, GivenHeads given) {}
