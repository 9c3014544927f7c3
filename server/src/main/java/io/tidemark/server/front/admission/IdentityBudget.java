package io.tidemark.server.front.admission;

import io.tidemark.consensus.pace.Pacer;
import io.tidemark.replica.flow.GateCounts;
import io.tidemark.replica.flow.QueuedWrites;

/**
 * One identity's lanes, shares and paces, over all its connections to this node.
 *
 * @param gates the node's counts of what these shares and paces hold back
 * @param proposed its writes in the proposer
 * @param writeBytes writes from admission until they are final
 * @param readBytes every other request until it is answered
 * @param bodyBytes requests half received
 * @param replyBytes replies that the client has not taken
 * @param calls open sessions, streams and unary calls
 * @param refusals slows the connections of an identity whose requests are being shed
 * @param polls slows the connections of an identity that polls for transactions' statuses
 * @param singlePolls the same for polls in calls of their own, which cost many times as much
 * @param reports slows those of one that polls for the node's status, which the core thread gives
 * @param heads shown heads that wait to be checked
 * @param signatures limits how many of its signed heads are verified
 */
public record IdentityBudget(
    GateCounts gates,
    QueuedWrites proposed,
    FairPool.Lane readers,
    FairPool.Lane auditors,
    FairPool.Lane liveFeeds,
    FairPool.Lane lateFeeds,
    FairPool.Lane archiveReaders,
    FairBudget.Share writeBytes,
    FairBudget.Share readBytes,
    FairBudget.Share bodyBytes,
    FairBudget.Share replyBytes,
    FairBudget.Share calls,
    Pacer refusals,
    Contention contention,
    Pacer polls,
    Pacer singlePolls,
    Pacer reports,
    FairBudget.Share heads,
    Pacer signatures) {
  /** The budget that a write is charged to, or any other request. */
  public FairBudget.Share budgetFor(boolean isWrite) {
    return isWrite ? writeBytes : readBytes;
  }
}
