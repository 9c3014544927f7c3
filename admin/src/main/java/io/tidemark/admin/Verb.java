package io.tidemark.admin;

/**
 * A picocli command that a jar adds to {@code tidemark}, by listing it as a service. The testing
 * tools add theirs in this way, so the command runs and operates a cluster without them.
 */
public interface Verb {}
