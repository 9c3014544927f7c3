package io.tidemark.consensus.replication;

import io.tidemark.api.TxId;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.Host.LogRead;
import io.tidemark.consensus.message.Message.CopyReply;
import io.tidemark.consensus.message.Message.CopyRequest;
import io.tidemark.consensus.message.Route;
import io.tidemark.consensus.state.HardState;
import io.tidemark.consensus.state.ReplicatedLog;
import io.tidemark.log.LogEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Serves this member's log to those whose roll call found it to be the most advanced. */
public final class CopySource {

  // By member: the request that waits for a read from disk.
  private final HardState state;
  private final ReplicatedLog log;
  private final DiskReads reads;
  private final Host host;
  private final Map<String, CopyRequest> reading = new HashMap<>();

  public CopySource(HardState state, ReplicatedLog log, DiskReads reads, Host host) {
    this.state = state;
    this.log = log;
    this.reads = reads;
    this.host = host;
  }

  public void onRequest(CopyRequest request, long now) {
    long after = request.last().seqno();
    // After a fork, the asker's last ID may name another transaction, in the middle of an entry
    // here.
    boolean isOfOtherElection =
        log.terms().isOtherElection(request.last().term(), request.from().termHash());
    if (isOfOtherElection || !log.contains(request.last()) || after < log.base()) {
      reply(request, List.of());
    } else if (log.inMemoryAfter(after)) {
      reply(request, log.messageAfter(after));
    } else {
      reading.put(request.from().member(), request);
      reads.start(request.from().member(), after, now);
    }
  }

  public void onRead(LogRead read, List<LogEntry> entries) {
    CopyRequest request = reading.remove(read.member());
    if (request != null
        && request.last().seqno() == read.afterSeqno()
        && log.contains(request.last())) {
      reply(request, entries);
    }
  }

  private void reply(CopyRequest request, List<LogEntry> entries) {
    TxId target = request.target();
    // If the target has been truncated since the roll call, the asker times out and calls again.
    if (log.contains(target)) {
      var reply =
          new CopyReply(
              state.origin(),
              request.from().boot(),
              target,
              request.last(),
              log.anchorFor(request.last().term()),
              log.base(),
              log.committed().seqno(),
              entries.stream().takeWhile(entry -> entry.lastSeqno() <= target.seqno()).toList());
      host.sendBulk(Route.direct(reply.from().member(), request.from().member()), reply);
    }
  }
}
