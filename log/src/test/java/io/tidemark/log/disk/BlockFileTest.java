package io.tidemark.log.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockFileTest {
  @Test
  void appendsOfAnySizeReadBackFromAnyOffset(@TempDir Path folder) {
    var random = new Random(1);
    byte[] content = new byte[32 << 20];
    random.nextBytes(content);
    var disk = new FileDisk(folder);
    int end = 77;
    disk.replace("file", ByteBuffer.wrap(content, 0, end));
    try (Disk.File writer = disk.openUncached("file");
        Disk.File reader = disk.openUncached("file")) {
      while (end < content.length) {
        int length = Math.min(content.length - end, random.nextInt(1 << random.nextInt(1, 24)));
        writer.write(end, ByteBuffer.wrap(content, end, length));
        if (random.nextInt(4) == 0) {
          // As after a full disk, when the same records are written again.
          writer.write(end, ByteBuffer.wrap(content, end, length));
        }
        end += length;
        int from = end - 1 - random.nextInt(Math.min(end, length + (1 << 20)));
        var read = ByteBuffer.allocate(end - from);
        reader.read(from, read);
        assertThat(Arrays.mismatch(read.array(), 0, end - from, content, from, end)).isEqualTo(-1);
      }
      var pastTheEnd = ByteBuffer.allocate(100);
      reader.read(end - 10, pastTheEnd);
      assertThat(pastTheEnd.position()).isEqualTo(10);
    }
  }

  @Test
  void theFileIsGivenOnlyAlignedDirectBuffersBecauseJavaLeaksItsCopiesOfOthers() {
    List<ByteBuffer> given = new ArrayList<>();
    Disk.File watched = noting(given);

    new BlockFile(watched).write(0, ByteBuffer.allocate(5_000));
    new BlockFile(watched).write(5_000, ByteBuffer.allocate(300_000));
    new BlockFile(watched).read(77, ByteBuffer.allocate(300_000));

    assertThat(given)
        .isNotEmpty()
        .allMatch(ByteBuffer::isDirect)
        .allMatch(buffer -> buffer.alignmentOffset(0, BlockFile.BLOCK_BYTES) == 0);
  }

  @Test
  void aBacklogOfMegabytesIsOneRequestToTheDisk() {
    List<ByteBuffer> given = new ArrayList<>();
    new BlockFile(noting(given)).write(0, ByteBuffer.allocate(4 << 20));
    assertThat(given).hasSize(1);
  }

  private Disk.File noting(List<ByteBuffer> given) {
    Disk.File simulated = new SimulatedDisk(new Random(1)).create("file");
    InvocationHandler noting =
        (_, method, arguments) -> {
          if (arguments != null && arguments[1] instanceof ByteBuffer buffer) {
            given.add(buffer);
          }
          return method.invoke(simulated, arguments);
        };
    var type = new Class<?>[] {Disk.File.class};
    return (Disk.File) Proxy.newProxyInstance(getClass().getClassLoader(), type, noting);
  }
}
