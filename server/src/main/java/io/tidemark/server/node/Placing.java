package io.tidemark.server.node;

import com.google.protobuf.StringValue;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.consensus.host.LeadPreference;
import io.tidemark.log.NodeId;
import io.tidemark.log.TermHistory;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.peer.Messages;
import io.tidemark.server.peer.Peers;
import io.tidemark.server.peer.Topic;
import io.tidemark.server.placement.AddressBook;
import io.tidemark.server.placement.KnownAddresses;
import io.tidemark.server.placement.KnownAddresses.Edition;
import io.tidemark.server.placement.NodeRegister;
import io.tidemark.server.placement.Placement;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.engine.EngineException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the committed {@link NodeRegister}. Nodes also tell each other the addresses, since one
 * that was away while the leader joined would refuse it, and so never be sent the log.
 */
final class Placing {
  private static final Logger LOG = LoggerFactory.getLogger(Placing.class);
  private static final Duration INTERVAL = Duration.ofMillis(250);

  private final Store store;
  private final KnownAddresses addresses;
  private final Messages<StringValue> messages;
  private final Supplier<NodeConfig> config;
  private volatile Predicate<TxId> isLost = _ -> false;
  private volatile Placement placement = Placement.NONE;
  private volatile LeadPreference preference = LeadPreference.NONE;

  Placing(Supplier<NodeConfig> config, Store store, KnownAddresses addresses, Peers peers) {
    this.config = config;
    this.store = store;
    this.addresses = addresses;
    messages =
        peers.open(
            Topic.ADDRESSES,
            StringValue.parser(),
            (_, said) -> hear(Edition.parse(said.getValue())));
    peers.introductions().exchange(this::introduction, this::hearIntroduction);
  }

  /** From now on, no edition counts that this history calls lost. */
  void judgeBy(Supplier<TermHistory> terms) {
    isLost = id -> terms.get().isLost(id);
  }

  private void hear(Edition edition) {
    if (!isLost.test(edition.written())) {
      addresses.offer(edition);
    }
  }

  private String introduction() {
    return addresses.introductionOf(config.get().self().machine()).map(Edition::toJson).orElse("");
  }

  private void hearIntroduction(NodeId from, String said) {
    Edition edition = Edition.parse(said);
    if (!isLost.test(edition.written())) {
      addresses.hearIntroduction(from, edition);
    }
  }

  Placement placement() {
    return placement;
  }

  LeadPreference preference() {
    return preference;
  }

  /** Reads the state, and returns the nanoseconds until it is to be called again. */
  long check() {
    addresses.forgetLostIntroductions(isLost);
    try (Snapshot committed = store.committedSnapshot()) {
      placement = NodeRegister.placement(committed, config.get().incarnation());
      preference = placement.preferenceAmong(config.get().members());
      AddressBook book = NodeRegister.addresses(committed);
      if (!book.equals(addresses.newest().book())) {
        var own = new Edition(NodeRegister.writerOfAddresses(committed), book);
        addresses.offer(own);
        addresses.replaceIfLost(isLost, own);
      }
    } catch (TidemarkException | EngineException e) {
      LOG.debug("The register of nodes will be read again: {}", e.getMessage());
    }
    return INTERVAL.toNanos();
  }

  /** Call it every few seconds. */
  void tell(List<NodeConfig.Member> peers) {
    Edition newest = addresses.newest();
    if (!newest.written().equals(TxId.ZERO)) {
      StringValue message = StringValue.of(newest.toJson());
      peers.forEach(peer -> messages.send(peer.name(), message));
    }
  }
}
