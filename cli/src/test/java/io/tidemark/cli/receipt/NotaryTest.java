package io.tidemark.cli.receipt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.TreeHead;
import io.tidemark.api.receipt.NoteKey;
import io.tidemark.api.receipt.ProvedRow;
import io.tidemark.api.receipt.Receipt;
import io.tidemark.api.receipt.ReceiptPolicy;
import io.tidemark.api.receipt.SignerSet;
import io.tidemark.client.Receipts;
import io.tidemark.server.heads.NoteSigner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A notary against an operator who holds every voter's key. */
class NotaryTest {
  private final SignedRecord record = new SignedRecord();
  private final Notary notary =
      new Notary(
          this::growthFrom,
          pinned -> {
            ReceiptPolicy followed =
                pinned.follow(record.signedHead(), Json.write(record.signers()));
            followed.verify(record.signedHead());
            return followed;
          });
  private NotaryMemory memory = NotaryMemory.pinning(ReceiptPolicy.of(record.signers()));
  private long deletedRows;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 30})
  void aHistoryWhoseSignedRowWasReplacedIsAForkThoughAllVotersSignIt(int newRows) {
    growAndSign(9);
    record.rows.removeLast();
    assertThat(notary.examine(memory)).isInstanceOf(Notary.Behind.class);

    record.append(newRows, "7500");
    assertThat(notary.examine(memory)).isInstanceOf(Notary.Forked.class);
    changeKeys("a", "b", "c");
    assertThat(notary.examine(memory))
        .as("new keys do not excuse it")
        .isInstanceOf(Notary.Forked.class);
  }

  @Test
  void newKeysAreFollowedOnlyIfAMajorityOfTheOldOnesHasSigned() {
    growAndSign(3);
    for (String voter : List.of("a", "b", "c")) {
      changeKeys(voter);
      growAndSign(1);
    }

    changeKeys("a", "b");
    assertThat(notary.examine(memory)).isInstanceOf(Notary.Broken.class);
  }

  @Test
  void aHeadThatThePinnedVotersHaveNotSignedIsRefused() {
    growAndSign(3);
    record.voters.replaceAll((_, _) -> NoteSigner.fresh());

    assertThatThrownBy(() -> notary.examine(memory)).hasMessageContaining("signatures of 2 voters");
  }

  @ParameterizedTest
  @CsvSource({"25, 'kept: 20. Lost: 5. In doubt: 5.'", "30, 'kept: 20. Lost: 0. In doubt: 10.'"})
  void aBreakCountsAsKeptOnlyTheRowsThatAreProvedWhateverCutIsStated(int statedCut, String count) {
    IntStream.range(0, 3).forEach(_ -> growAndSign(10));
    record.rows.subList(25, 30).clear();
    record.cut = new SignerSet.Cut(record.rows.getLast().txid(), statedCut);
    record.epoch = new Epoch(record.epoch.history(), 1000);
    record.append(8, "after the break");

    var broken = (Notary.Broken) notary.examine(memory);
    assertThat(broken.explanation()).contains(count);
    memory = broken.ifAccepted().memory();
    growAndSign(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEpochThatWasLeftCanReturnOnlyAsItWasSigned(boolean isChanged) {
    growAndSign(6);
    Epoch first = record.epoch;
    ProvedRow signed = record.rows.removeLast();
    for (long term : List.of(1000L, 2000L)) {
      record.epoch = new Epoch(first.history(), term);
      memory = ((Notary.Broken) notary.examine(memory)).ifAccepted().memory();
    }

    record.epoch = first;
    assertThat(notary.examine(memory)).isInstanceOf(Notary.Behind.class);
    record.append(1, isChanged ? "7500" : signed.value().asUtf8());
    assertThat(notary.examine(memory))
        .isInstanceOf(isChanged ? Notary.Forked.class : Notary.Broken.class);
  }

  @Test
  void afterABreakTheRowsWhoseProofTheRetentionHasDeletedAreInDoubt() {
    IntStream.range(0, 3).forEach(_ -> growAndSign(10));
    record.append(10, "while the notary was off");
    deletedRows = 35;
    record.cut = new SignerSet.Cut(record.rows.getLast().txid(), 40);
    record.epoch = new Epoch(record.epoch.history(), 1000);

    var broken = (Notary.Broken) notary.examine(memory);
    assertThat(broken.explanation()).contains("kept: 0. Lost: 0. In doubt: 30.");
    memory = broken.ifAccepted().memory();
    growAndSign(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRetentionExcusesNoProofWithinAnEpoch(boolean wasLeft) {
    growAndSign(6);
    Epoch first = record.epoch;
    if (wasLeft) {
      record.epoch = new Epoch(first.history(), 1000);
      memory = ((Notary.Broken) notary.examine(memory)).ifAccepted().memory();
      record.epoch = first;
    }
    record.rows.removeLast();
    record.append(5, "7500");
    deletedRows = 8;

    assertThatThrownBy(() -> notary.examine(memory)).hasMessageContaining("Begin a new notary");
  }

  @Test
  void theMemoryStaysSmallAndKeepsRecentTreesCloseTogether() {
    record.append(1, "2500");
    Head head = record.signedHead().head();
    ReceiptPolicy policy = memory.pinned();
    for (long size = 1; size <= 10_000; size++) {
      Bytes text = HeadNote.textOf(head, new TreeHead(size, TreeHead.EMPTY.root()));
      memory = memory.after(policy, new HeadNote(head, text, List.of()), size - 1);
    }

    assertThat(memory.trees())
        .hasSizeLessThan(150)
        .map(TreeHead::size)
        .startsWith(0L)
        .endsWith(9_998L, 9_999L, 10_000L);
  }

  @Test
  void aKeyWhoseMemoryIsLostSignsNothing(@TempDir Path state) throws IOException {
    try (var folder = new NotaryFolder(state)) {
      folder.remember(memory);
      assertThat(folder.key().publicKey()).isEqualTo(folder.key().publicKey());
      assertThat(folder.memory()).contains(memory);

      Files.delete(state.resolve("memory.json"));
      assertThatThrownBy(folder::memory).hasMessageContaining("could sign two histories");
    }
  }

  @Test
  void aRemovalThatAVoterWhichIsDownCanStillSignIsNoBreak() {
    growAndSign(3);
    record.voters.remove("c");
    record.number++;
    record.down.add("b");
    assertThat(notary.examine(memory)).isInstanceOf(Notary.Behind.class);

    record.down.clear();
    growAndSign(1);
  }

  @Test
  void aNotaryWithANewKeyDoesNotStandInForOneOfTheQuorum() {
    record.append(1, "2500");
    Map<String, NoteSigner> keys = Map.of("new", NoteSigner.fresh(), "sound", NoteSigner.fresh());
    ReceiptPolicy policy =
        memory
            .pinned()
            .withNotaries(
                List.of(
                    NoteKey.notary("new", NoteSigner.fresh().publicKey()),
                    NoteKey.notary("sound", keys.get("sound").publicKey())),
                1);

    Receipt receipt =
        Receipt.fetchVerified(
            policy,
            names -> {
              record.notaries = Map.of(names.getFirst(), keys.get(names.getFirst()));
              return record.receipt(0, _ -> true);
            });

    assertThat(policy.verify(receipt.proofs().getFirst().head()).notaries())
        .containsExactly("sound");
  }

  private Receipts.Growth growthFrom(long size) {
    if (size > 0 && size <= deletedRows) {
      throw new TidemarkException(ErrorCode.TOO_OLD, "the retention has deleted those rows");
    }
    return new Receipts.Growth(
        record.signedHead(), record.signers(), record.consistency(size, record.rows.size()));
  }

  private void changeKeys(String... voters) {
    Stream.of(voters).forEach(voter -> record.voters.put(voter, NoteSigner.fresh()));
    record.number++;
  }

  private void growAndSign(int rows) {
    record.append(rows, "2500");
    memory = ((Notary.Consistent) notary.examine(memory)).memory();
    assertThat(memory.lastTree().size()).isEqualTo(record.rows.size());
  }
}
