package io.tidemark.client;

import java.time.Duration;

/**
 * Keeps the heads that come with one stream's pages, and fetches any signature that they lack. A
 * node sends one with any message of the session, so a ping is enough. Belongs to the loop.
 */
final class FeedHeads {
  /** A node of release 0.3.0 signs every 100 ms. */
  private static final Duration SIGNING_TIME = Duration.ofMillis(150);

  private final Dispatcher dispatcher;
  private final Link link;
  private final HeadExchange exchange;
  private boolean isPingDue;

  FeedHeads(Dispatcher dispatcher, Link link) {
    this.dispatcher = dispatcher;
    this.link = link;
    exchange = link.exchange().heads;
  }

  /** The token is empty from a node of release 0.3.0, whose signed head must then do. */
  void take(String token, String signedToken) {
    exchange.receive(token, signedToken);
    if (!isPingDue && (token.isEmpty() || dispatcher.heads().awaitsSignature())) {
      isPingDue = true;
      dispatcher.later(SIGNING_TIME, this::ping);
    }
  }

  private void ping() {
    isPingDue = false;
    if (link.isUsable()) {
      link.ping();
    }
  }
}
