package io.tidemark.server.peer;
import java.util.*; import java.nio.*;
public class Go {
  public static void main(String[] x) throws Exception {
    var net = new TestNetwork(java.nio.file.Files.createTempDirectory(java.nio.file.Path.of("."), "n"), "a", "b", "c");
    int n = 30000; long[] sent = new long[n]; int[] cnt = new int[12], slow = new int[12]; long[][] got = new long[2][n];
    for (int k = 0; k < 2; k++) { long[] g = got[k]; net.start(k == 0 ? "b" : "c").lane(Lane.BULK).serve(Topic.ENTRIES, (c, f) -> { int i = f.getInt(); g[i] = System.nanoTime(); if (i > 6000) { cnt[c.stream()]++; if (g[i] - sent[i] > 80e6) slow[c.stream()]++; } }); }
    Peers a = net.start("a");
    TestNetwork.await("links", () -> a.connections("b", Lane.BULK).size() == 12 && a.connections("c", Lane.BULK).size() == 12);
    long t0 = System.nanoTime();
    for (int i = 0; i < n; i++) {
      java.util.concurrent.locks.LockSupport.parkNanos(t0 + i * 1000000L - System.nanoTime());
      byte[] f = PeerFrames.allocate(Topic.ENTRIES, i < 4000 ? 100 + i * 5 : 20000).putInt(i).array(); sent[i] = System.nanoTime();
      a.send("b", Lane.BULK, f); a.send("c", Lane.BULK, f);
    }
    Thread.sleep(2000); double[] d = new double[n - 6000]; long[] m = new long[2];
    for (int i = 0; i < n; i++) { for (int k = 0; k < 2; k++) m[k] = Math.max(m[k], got[k][i] == 0 ? System.nanoTime() : got[k][i]); if (i >= 6000) d[i - 6000] = (Math.min(m[0], m[1]) - sent[i]) / 1e6 - Double.parseDouble(x[0]) / 2; }
    Arrays.sort(d); System.out.printf("%s %s: %.1f; %.1f; %.1f " + Arrays.toString(cnt) + Arrays.toString(slow) + "%n", x[1], x[2], d[d.length / 2], d[d.length * 9 / 10], d[d.length * 99 / 100]); Runtime.getRuntime().halt(0);
  }
}
