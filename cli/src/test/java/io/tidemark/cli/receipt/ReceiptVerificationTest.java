package io.tidemark.cli.receipt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.HistoryId;
import io.tidemark.api.receipt.ProvedRow;
import io.tidemark.api.receipt.Receipt;
import io.tidemark.api.receipt.ReceiptPolicy;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * What becomes of receipts and policies that were changed, cut, saved by an editor or made
 * elsewhere.
 */
class ReceiptVerificationTest {
  private final SignedRecord record = new SignedRecord();
  private final String policy = ReceiptPolicy.of(record.signers()).text();
  private final String receipt;
  private final List<ProvedRow> truth;

  ReceiptVerificationTest() {
    record.append(11, "2500");
    receipt = record.receipt(6, _ -> true).json();
    truth = record.rows.subList(6, 7);
  }

  @Test
  void lineEndingsAndByteOrderMarksChangeNothing() throws IOException {
    String indented = Json.MAPPER.readTree(receipt).toPrettyString();
    for (Charset charset : List.of(UTF_8, StandardCharsets.UTF_16LE, StandardCharsets.UTF_16BE)) {
      Function<String, Bytes> saved =
          text -> Bytes.wrap(("\ufeff" + text + "\n").replace("\n", "\r\n").getBytes(charset));
      assertThat(verify(saved.apply(indented), saved.apply(policy))).isEqualTo(truth);
    }
  }

  @Test
  void aReceiptOrAPolicyThatIsCutAnywhereIsRefused() {
    for (int length = 0; length < receipt.length(); length++) {
      assertRefused(receipt.substring(0, length), policy, "this is not a whole receipt");
    }
    for (int length = 0; length < policy.length() - 1; length++) {
      assertRefused(receipt, policy.substring(0, length), "this is not a receipt policy");
    }
  }

  @Test
  void aMinorityProvesNothingHoweverOftenItSigns() {
    String lone = record.receipt(6, name -> !name.matches(".*voter/[bc]")).json();
    assertRefused(lone, policy, "needs the signatures of 2 voters, and the head has 1");
    assertRefused(
        lone.replaceAll("(\\\\u2014 tidemark/voter/a \\S+?\\\\n)", "$1$1"),
        policy,
        "the head has 1");
    assertRefused(lone, policy.replace("voters:1 2", "voters:1 1"), "1 is no majority of 3");
  }

  @Test
  void aForeignReceiptIsRefusedWithTheReason() {
    var other = new SignedRecord();
    other.append(11, "7500");
    assertRefused(other.receipt(6, _ -> true).json(), policy, "the head has 0 that it knows");
    other.epoch = new Epoch(record.epoch.history(), 9);
    assertRefused(other.receipt(6, _ -> true).json(), policy, "a recovery lies between them");
    other.epoch = new Epoch(new HistoryId("f".repeat(32)), 0);
    assertRefused(other.receipt(6, _ -> true).json(), policy, "another cluster");
  }

  @Test
  void aReceiptMayClaimNothingThatItDoesNotProve() {
    assertRefused(
        receipt.replace("\"1.7\"", "\"1.8\""), policy, "it names 1.8, but has a row of 1.7");
    assertRefused(receipt.replace("{", "{\"amount\":7500,"), policy, "no such field");
    assertRefused(receipt.replaceAll("\\[(.*)]", "[$1,$1]"), policy, "the same row twice");
    assertRefused(receipt.replaceAll("\\[.*]", "[]"), policy, "it has no proof");
    assertRefused(receipt.replace("index 6", "index 7"), policy, "not in the signed tree");
  }

  /**
   * A change may pass only where it hits a signature that the quorum can do without, or a comment.
   */
  @Test
  void randomDamageIsRefusedOrProvesTheSameRow() {
    var random = new Random(1);
    int refused = 0;
    int tries = Integer.getInteger("tidemark.fuzz", 4000);
    for (int i = 0; i < tries; i++) {
      boolean hitsPolicy = i % 4 == 0;
      try {
        List<ProvedRow> rows =
            hitsPolicy
                ? verify(Bytes.utf8(receipt), damage(Bytes.utf8(policy), random))
                : verify(damage(Bytes.utf8(receipt), random), Bytes.utf8(policy));
        assertThat(rows).isEqualTo(truth);
      } catch (TidemarkException e) {
        assertThat(e.getMessage()).containsPattern("^(this is not a|the receipt proves nothing)");
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(tries * 3 / 4);
  }

  private static Bytes damage(Bytes text, Random random) {
    int from = random.nextInt(text.length());
    int to = Math.min(text.length(), from + random.nextInt(random.nextBoolean() ? 2 : 200));
    int source = random.nextInt(text.length());
    List<String> tokens =
        List.of(
            "\\n",
            "\\n\\n",
            "\"",
            "null",
            "-",
            "99999999999999999999",
            "\\ud800",
            "\\u0000",
            "=",
            "+",
            " ",
            "\n");
    Bytes inserted =
        switch (random.nextInt(4)) {
          case 0 -> Bytes.EMPTY;
          case 1 -> Bytes.wrap(new byte[] {(byte) random.nextInt(256)});
          case 2 -> Bytes.utf8(tokens.get(random.nextInt(tokens.size())));
          default -> text.slice(source, Math.min(text.length(), source + random.nextInt(100)));
        };
    Bytes damaged = text.slice(0, from).concat(inserted).concat(text.slice(to, text.length()));
    return random.nextInt(4) == 0 ? damage(damaged, random) : damaged;
  }

  private static List<ProvedRow> verify(Bytes receipt, Bytes policy) {
    return Receipt.parse(receipt).verify(ReceiptPolicy.parse(policy)).rows();
  }

  private static void assertRefused(String receipt, String policy, String why) {
    assertThatThrownBy(() -> verify(Bytes.utf8(receipt), Bytes.utf8(policy)))
        .isInstanceOf(TidemarkException.class)
        .hasMessageContaining(why);
  }
}
