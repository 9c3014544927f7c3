package io.tidemark.api.history;

import io.tidemark.api.Bytes;
import io.tidemark.api.Names;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A head as a C2SP checkpoint, which is a signed note: lines of text, an empty line, and signature
 * lines. This class knows the layout and no cryptography.
 *
 * <p>The text is the same on every node, so that several can sign it. Readers accept any tree size
 * and root, further extension lines and further signatures, as C2SP asks.
 *
 * @param text the signed lines, with the last one's newline
 */
public record HeadNote(Head head, Bytes text, List<Signature> signatures) {
  public static final int MAX_BYTES = 16 << 10;

  /** With a node's name, the name of the line that holds its Ed25519 signature. */
  public static final String SIGNER_PREFIX = "tidemark/node/";

  /** With a node's name, the name of the line that ties its key to the cluster's authority. */
  public static final String ENDORSEMENT_PREFIX = "tidemark/key/";

  /** With an epoch, the first line of a head, which C2SP calls its origin. */
  public static final String ORIGIN_PREFIX = "tidemark/";

  private static final int MAX_SIGNATURES = 64;

  private static final Pattern FIRST_LINES =
      Pattern.compile(
          """
          tidemark/(\\S+)
          (?:0|[1-9][0-9]{0,17})
          [A-Za-z0-9+/]{43}=
          committed (\\S+) ([0-9a-f]{16})
          term-start ([0-9]{1,18}) ([0-9a-f]{16})
          """);

  private static final String SIGNATURE_MARK = "— ";
  private static final int KEY_ID_BYTES = 4;

  /**
   * One signature line.
   *
   * @param value a key ID of four bytes, and then the signature
   */
  public record Signature(String name, Bytes value) {
    /** The line, with its newline. */
    public String line() {
      return "— " + name + " " + Base64.getEncoder().encodeToString(value.array()) + "\n";
    }
  }

  /** The lines that a node signs for a head that says nothing about the record's tree. */
  public static Bytes textOf(Head head) {
    return textOf(head, TreeHead.EMPTY);
  }

  /** The lines that a node signs. The tree has no row that is later than the head. */
  public static Bytes textOf(Head head, TreeHead tree) {
    return Bytes.utf8(
        String.join(
            "\n",
            ORIGIN_PREFIX + head.epoch(),
            Long.toString(tree.size()),
            Base64.getEncoder().encodeToString(tree.root().array()),
            "committed " + head.id() + " " + HexFormat.of().toHexDigits(head.logHash()),
            "term-start " + head.termStart() + " " + HexFormat.of().toHexDigits(head.termHash()),
            ""));
  }

  /** The size and root in the second and third line. */
  public TreeHead tree() {
    String[] lines = text.asUtf8().split("\n", 4);
    return new TreeHead(Long.parseLong(lines[1]), Bytes.wrap(Base64.getDecoder().decode(lines[2])));
  }

  /** Whether the text has this further line, which is given without its newline. */
  public boolean hasLine(String line) {
    return text.asUtf8().contains("\n" + line + "\n");
  }

  /** Reads a note without verifying it, or refuses it with {@code BAD_REQUEST}. */
  public static HeadNote parse(Bytes note) {
    require(note.length() <= MAX_BYTES, "it is longer than " + MAX_BYTES + " bytes");
    String whole = note.asUtf8();
    require(isText(whole), "it is not plain UTF-8 text");
    int gap = whole.indexOf("\n\n");
    require(gap >= 0 && whole.endsWith("\n"), "it is cut short");
    String text = whole.substring(0, gap + 1);
    Matcher lines = FIRST_LINES.matcher(text);
    require(lines.lookingAt(), "it does not begin as a head does");
    var head =
        new Head(
            Epoch.parse(lines.group(1)),
            TxId.parse(lines.group(2)),
            HexFormat.fromHexDigitsToLong(lines.group(3)),
            Long.parseLong(lines.group(4)),
            HexFormat.fromHexDigitsToLong(lines.group(5)));
    List<Signature> signatures = new ArrayList<>();
    for (int from = gap + 2; from < whole.length(); ) {
      int to = whole.indexOf('\n', from);
      signatures.add(signature(whole.substring(from, to)));
      from = to + 1;
    }
    require(!signatures.isEmpty(), "it has no signature");
    require(signatures.size() <= MAX_SIGNATURES, "it has too many signatures");
    return new HeadNote(head, Bytes.utf8(text), List.copyOf(signatures));
  }

  /** What {@link #parse} reads. */
  public Bytes encode() {
    var note = new StringBuilder(text.asUtf8()).append('\n');
    signatures.forEach(signature -> note.append(signature.line()));
    return Bytes.utf8(note.toString());
  }

  /** The node that the note claims as its signer: the first whose key it carries. */
  public String signer() {
    return signatures.stream()
        .map(Signature::name)
        .filter(name -> name.startsWith(ENDORSEMENT_PREFIX))
        .map(name -> Names.require("signer", name.substring(ENDORSEMENT_PREFIX.length())))
        .findFirst()
        .orElseThrow(() -> malformed("it carries no node's key"));
  }

  /** The value of the first signature line of this name. */
  public Bytes value(String name) {
    return signatures.stream()
        .filter(signature -> signature.name().equals(name))
        .findFirst()
        .orElseThrow(() -> malformed("it has no line " + name))
        .value();
  }

  /** No control character but the newline, and none that Java decodes ill-formed UTF-8 to. */
  private static boolean isText(String note) {
    for (int i = 0; i < note.length(); i++) {
      char each = note.charAt(i);
      if ((each < ' ' && each != '\n') || each == '\ufffd') {
        return false;
      }
    }
    return true;
  }

  /** Clients read ten notes a second, and a pattern would be slow over the long line of a key. */
  private static Signature signature(String line) {
    String damaged = "a signature line is damaged";
    int space = line.indexOf(' ', SIGNATURE_MARK.length());
    require(line.startsWith(SIGNATURE_MARK) && space > SIGNATURE_MARK.length(), damaged);
    String name = line.substring(SIGNATURE_MARK.length(), space);
    String base64 = line.substring(space + 1);
    byte[] value;
    try {
      value = Base64.getDecoder().decode(base64);
    } catch (IllegalArgumentException e) {
      throw malformed(damaged).withCause(e);
    }
    require(!name.contains("+") && base64.length() % 4 == 0, damaged);
    require(value.length > KEY_ID_BYTES, damaged);
    return new Signature(name, Bytes.wrap(value));
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw malformed(otherwise);
    }
  }

  private static TidemarkException malformed(String why) {
    return TidemarkException.badRequest("this is not a signed head: " + why);
  }
}
