package io.tidemark.sim;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.replica.feed.Feed;
import io.tidemark.replica.feed.FeedHost;
import io.tidemark.replica.feed.Feeds;
import io.tidemark.sim.FeedReader.Item;
import io.tidemark.sim.FeedReader.Part;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Change;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.FeedRequest;
import io.tidemark.wire.v1.FeedTransaction;
import java.util.ArrayList;
import java.util.List;

/** A feed of the changes to some tables or, if none is named, of all tables and outcomes. */
record ChangeFormat(List<String> tables) implements FeedReader.Format<FeedPage> {
  @Override
  public Feed<FeedPage> open(Feeds feeds, String cursor, FeedHost host) {
    var request = FeedRequest.newBuilder().setAfter(Wire.version(TxId.parse(cursor)));
    return feeds.changes(request.addAllTables(tables).build(), host);
  }

  @Override
  public List<Part> partsOf(FeedPage page) {
    var parts = new ArrayList<Part>();
    for (FeedTransaction transaction : page.getTransactionsList()) {
      TxId id = Wire.txId(transaction.getTxid());
      var items = new ArrayList<Item>();
      if (tables.isEmpty() && transaction.hasOutcome()) {
        items.add(new Item(id, null));
      }
      for (Change change : transaction.getChangesList()) {
        if (PostModel.isOfPost(change.getTable())) {
          String value = change.getDeleted() ? null : change.getValue().toStringUtf8();
          items.add(
              new Item(
                  id,
                  new PostModel.Written(change.getTable(), change.getKey().toStringUtf8(), value)));
        }
      }
      parts.add(new Part(items, id.toString()));
    }
    parts.add(new Part(List.of(), Wire.txId(page.getThrough()).toString()));
    return parts;
  }

  @Override
  public List<Item> itemsOf(PostModel.Step step, Principal reader) {
    var items = new ArrayList<Item>();
    if (tables.isEmpty()
        && step.caller() != null
        && (reader.role() == Role.AUDITOR || reader.equals(step.caller()))) {
      items.add(new Item(step.id(), null));
    }
    step.writes().stream()
        .filter(write -> tables.isEmpty() || tables.contains(write.table()))
        .forEach(write -> items.add(new Item(step.id(), write)));
    return items;
  }
}
