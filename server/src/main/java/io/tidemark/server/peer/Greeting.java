package io.tidemark.server.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.util.regex.Pattern;

/** The first frame in each direction: the dialler says what it wants, and the other agrees. */
record Greeting(Lane lane, int stream) {
  static final int MAX_BYTES = 128;

  private static final int VERSION = 3;
  private static final Pattern ANY_VERSION = Pattern.compile("tidemark-peer ([0-9]{1,9}) (.*)");

  ByteBuf toFrame(String members) {
    byte[] text = ("tidemark-peer " + VERSION + " " + members + " " + this).getBytes(US_ASCII);
    return Connection.newFrame(lane, text.length).writeBytes(text);
  }

  /** Refuses a node that would count majorities among other members. */
  static Greeting parse(ByteBuf frame, String members) throws ProtocolException {
    var matcher = ANY_VERSION.matcher(frame.toString(US_ASCII));
    if (!matcher.matches()) {
      throw new ProtocolException("it does not speak the peer protocol");
    }
    if (Integer.parseInt(matcher.group(1)) != VERSION) {
      throw new ProtocolException(
          "it speaks version %s of the peer protocol, and this node version %d"
              .formatted(matcher.group(1), VERSION));
    }
    if (!matcher.group(2).startsWith(members + " ")) {
      throw new ProtocolException("its configuration lists other members than this node's");
    }
    for (Lane lane : Lane.values()) {
      for (int stream = 0; stream < lane.streams(); stream++) {
        var known = new Greeting(lane, stream);
        if (matcher.group(2).equals(members + " " + known)) {
          return known;
        }
      }
    }
    throw new ProtocolException("it asks for a lane that this node does not know");
  }

  @Override
  public String toString() {
    return lane + " " + stream;
  }
}
