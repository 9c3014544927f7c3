package io.tidemark.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.nio.NioIoHandler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PackerTest {
  @AutoClose private final PeerLoop core = new PeerLoop(NioIoHandler.newFactory());

  @Test
  void aCoreWithTimeToSpareHandsOverOnlyLargeEntriesAndThoseOfManyTransactions() {
    List<Runnable> handedOver = new ArrayList<>();
    List<String> packed = new ArrayList<>();
    var packer = new Packer(core, handedOver::add);

    packer.pack(40_000, 80, () -> packed.add("many"));
    packer.pack(1 << 20, 1, () -> packed.add("large"));
    packer.pack(40_000, 20, () -> packed.add("few"));

    assertThat(packed).containsExactly("few");
    handedOver.forEach(Runnable::run);
    assertThat(packed).containsExactly("few", "many", "large");
  }
}
