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
  void aCoreWithTimeToSparePacksSmallEntriesAndHandsOverThoseOfAPeak() {
    List<Runnable> handedOver = new ArrayList<>();
    List<String> packed = new ArrayList<>();
    var packer = new Packer(core, handedOver::add);

    packer.pack(40_000, () -> packed.add("large"));
    packer.pack(10_000, () -> packed.add("small"));

    assertThat(packed).containsExactly("small");
    handedOver.forEach(Runnable::run);
    assertThat(packed).containsExactly("small", "large");
  }
}
