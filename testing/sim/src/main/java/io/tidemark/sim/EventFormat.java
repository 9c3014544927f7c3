package io.tidemark.sim;

import io.tidemark.api.Principal;
import io.tidemark.api.TxId;
import io.tidemark.replica.feed.Feed;
import io.tidemark.replica.feed.FeedHost;
import io.tidemark.replica.feed.Feeds;
import io.tidemark.sim.FeedReader.Item;
import io.tidemark.sim.FeedReader.Part;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Event;
import io.tidemark.wire.v1.EventPage;
import io.tidemark.wire.v1.EventsRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A feed of the events of {@link Post}. Its cursors may lie within a transaction. */
record EventFormat() implements FeedReader.Format<EventPage> {
  private static final Pattern LETTER = Pattern.compile("\"([^\"]+)\":\"([^\"]+)\"}");

  @Override
  public Feed<EventPage> open(Feeds feeds, String cursor, FeedHost host) {
    return feeds.events(
        EventsRequest.newBuilder().setApplication(Post.NAME).setAfter(cursor).build(), host);
  }

  @Override
  public List<Part> partsOf(EventPage page) {
    var parts = new ArrayList<Part>();
    page.getEventsList()
        .forEach(event -> parts.add(new Part(List.of(itemOf(event)), event.getCursor())));
    parts.add(new Part(List.of(), page.getCursor()));
    return parts;
  }

  private static Item itemOf(Event event) {
    TxId id = Wire.txId(event.getTxid());
    String json = event.getJson().toStringUtf8();
    String start =
        "{\"type\":\"letter\",\"txid\":\"" + id + "\",\"cursor\":\"" + event.getCursor() + "\",";
    Matcher letter = LETTER.matcher(json);
    boolean isLetter =
        json.startsWith(start) && letter.region(start.length(), json.length()).matches();
    Violation.unless(isLetter, Violation.Rule.FEED, "an event of", id, "reads", json);
    return new Item(id, new PostModel.Written(Post.LETTERS, letter.group(1), letter.group(2)));
  }

  @Override
  public List<Item> itemsOf(PostModel.Step step, Principal reader) {
    return step.writes().stream()
        .filter(write -> write.table().equals(Post.LETTERS) && write.value() != null)
        .map(write -> new Item(step.id(), write))
        .toList();
  }
}
