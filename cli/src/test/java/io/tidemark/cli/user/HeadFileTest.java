package io.tidemark.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.client.KeptHeads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeadFileTest {
  private static final String EPOCH = "000102030405060708090a0b0c0d0e0f/0";

  @TempDir Path folder;

  @Test
  void commandsThatEndTogetherKeepTheNewestHeadOfEachTerm() throws Exception {
    Path file = folder.resolve("heads");
    List<Callable<Boolean>> commands = new ArrayList<>();
    for (int i = 1; i <= 40; i++) {
      HeadFile opened = HeadFile.at(file);
      KeptHeads learned = heads(new TxId(3 + i % 2, i));
      commands.add(
          () -> {
            opened.save(learned);
            return true;
          });
    }
    try (var pool = Executors.newFixedThreadPool(8)) {
      pool.invokeAll(commands.reversed()).forEach(Future::resultNow);
    }
    assertThat(HeadFile.at(file).saved().toString()).contains(":3.40:", ":4.39:").hasLineCount(5);
  }

  @Test
  void aFolderThatCannotBeWrittenLeavesTheHeadsInTheSpareOne() throws IOException {
    Path unwritable = folder.resolve("not-mounted");
    Path spare = folder.resolve("state/tidemark");
    KeptHeads learned = heads(new TxId(3, 24));
    HeadFile.of("c1", unwritable, spare).save(learned);
    assertThat(spare.resolve("c1.heads")).exists();
    assertThat(HeadFile.of("c1", unwritable, spare).saved()).isEqualTo(learned);

    Files.createDirectory(unwritable);
    assertThat(HeadFile.of("c1", unwritable, spare).saved()).isEqualTo(learned);
    assertThat(HeadFile.of("c2", unwritable, spare).saved()).isEqualTo(KeptHeads.NONE);
  }

  @Test
  void aDamagedFileIsNamedAndNotTakenForAbsent() throws IOException {
    Path file = Files.write(folder.resolve("heads"), new byte[] {-1, 0});
    assertThatThrownBy(() -> HeadFile.at(file)).hasMessageContainingAll(file.toString(), "damaged");
  }

  private static KeptHeads heads(TxId id) {
    String text = "tidemark heads 1\nepoch " + EPOCH + "\nhead " + EPOCH + ":" + id + ":7:1:9";
    var crc = new CRC32C();
    crc.update(text.getBytes(UTF_8));
    return KeptHeads.parse(text + "\ncrc32c %08x".formatted(crc.getValue()));
  }
}
