package io.tidemark.server.front.admission;

/**
 * One identity's lanes, shares and paces, over all its connections to this node.
 *
 * @param writeBytes writes from admission until they are final
 * @param readBytes every other request until it is answered
 * @param bufferBytes requests half received, and replies that the client has not taken
 * @param calls open sessions, streams and unary calls
 * @param refusals slows the connections of an identity whose requests are being shed
 * @param polls slows the connections of an identity that polls for transactions' statuses
 * @param singlePolls the same for polls in calls of their own, which cost many times as much
 * @param reports slows those of one that polls for the node's status, which the core thread gives
 */
public record Account(
    FairPool<Job>.Lane executors,
    Throttle.Share throttle,
    Credit credit,
    FairPool<Runnable>.Lane readers,
    FairPool<Runnable>.Lane auditors,
    FairBudget.Share writeBytes,
    FairBudget.Share readBytes,
    FairBudget.Share bufferBytes,
    FairBudget.Share calls,
    Pacer refusals,
    Contention contention,
    Pacer polls,
    Pacer singlePolls,
    Pacer reports) {

  /** If this identity has plenty of writes waiting, says so and runs {@code resume} in its turn. */
  public boolean holds(Runnable resume) {
    return executors.holds(resume);
  }
}
